# A restart ignored the host's own ticks

**Found by** the tester of records, a model.

**How it showed.** A host lost power after a [tick](../dating-local-disks.md) that no heartbeat had told, and came back with an older folder. That booted, although the host's notes knew better.

**Cause.** A controller judged a copy by the ledger's ticks alone.

**Fix.** The host's answer about its copy has its last tick, and the later of the two counts. A refusal by the host itself was weighed, but a controller that took the copy
for current would then have seen nothing to accept.

**Test.** `a_tick_that_only_the_host_has_noted_keeps_an_older_disk_from_booting`.

**Cost.** A host's answer about its copy has a new field, `tick`.
