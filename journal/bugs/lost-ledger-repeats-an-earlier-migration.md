# A lost ledger repeated a migration that was not its guest's latest

**Found by** a model that checked the promises on repeats.

**How it showed.** A guest was moved twice, and the ledger lost its disk. The repeat of the first request moved it again. So did that of one
that had aborted.

**Cause.** Only the ledger had that request. A guest's host keeps [its last arrival](finished-migration-repeats-after-a-lost-ledger.md).

**Fix.** The write that records a client's migration adds its request to the signed record, which keeps the last 1,024, and 16 more for each
host. A request that has such an entry and no attempt gets `too_old`, once every host has answered. An entry bars its request for
`keep_finished` by the wall clock, so that an id is free again when it would be in a ledger that is whole.

| Weighed | Trouble |
| --- | --- |
| Asking the hosts that the guest has left | Each keeps one departure for a guest, and none for an aborted move. Every new migration would ask them all. |
| A mark among the guest's answers | No command reads those without adding one, so a first try that was refused would pass for served. |
| Carrying the whole attempt, to give the first answer | It changes at each step, and each change would go to six hosts. |
| Answering only once a host has the entry on disk | A slow disk would then take up a short deadline. |

The first fix answered before any carrier had the entry, so a ledger that was lost just then knew only the guest's latest move. The answer now waits until a carrier has it in memory, while the move goes on.
After 3 s without one it is `unreachable`. `a_migration_whose_order_has_reached_no_host_is_not_repeated_after_a_lost_ledger` shows that.

**What stays.** The entry is lost if all its carriers lose their disks with the ledger, or their power before they have stored it.
A move that got `unreachable` has [a file of its own](unanswered-migration-repeats-after-a-lost-ledger.md).

**Test.** `a_migration_before_a_guests_latest_is_not_repeated_after_a_lost_ledger`, the one after it, and the controller's `remembered`.

**Cost.** For each migration that a client orders, one more key and a call to up to six hosts, which rewrite their notes. Drains' moves pay
nothing. In a small cluster each host's notes hold about 1,100 more entries. The speed was not measured.

**Since then,** the requests that leave the record [leave digests](../digests-of-requests.md).
