# A lost ledger repeats a migration that was not its guest's latest (open)

**Found by** a model that checked the promises on repeats.

**How it shows.** A guest is moved twice, and the ledger loses its disk. The repeat of the first request moves it again.

**Cause.** Only the ledger had that request. A guest's host keeps [its last arrival](bug-finished-migration-repeats-after-a-lost-ledger.md).

**Weighed, and not built.** No proof says that it cannot be fixed.

| Option | Trouble |
| --- | --- |
| Asking the hosts that the guest has left | Each keeps one departure for a guest, and none for an aborted move. Every new migration would ask them all. |
| A mark among the guest's answers | No command reads those without adding one, so a first try that was refused would pass for served. |
| An entry of the signed record for each request | It would work for a bounded number, as for deletions. Each migration would then cost a write and six hosts' notes. |

**Test.** `a_migration_before_a_guests_latest_is_not_repeated_after_a_lost_ledger`, which is expected to fail.
