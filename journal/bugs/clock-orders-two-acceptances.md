# The wall clock ordered two acceptances

**Found by** the model that wrote the disks' rules, which left this case out of their search.

**How it showed.** An operator accepted one host's older disks. The ledger was lost, that host was silent, and they accepted another's under a clock that had gone back.
When the first host returned, its copy counted as the later, and the other as `outdated`.

**Cause.** A line's number comes from the clock if the ledger knows no earlier one, and the highest won.

**Fix.** If two acceptances are known, the highest counts only if this ledger offered it. Otherwise both copies are `in_doubt`, and while the VM is lost neither boots nor can be removed.
One more acceptance settles it. Letting the ledger's own offer win would be wrong for a ledger that has gone back to between the two, and it cannot tell.

**Test.** `no_clock_decides_between_two_acceptances_across_a_lost_ledger`, and the one after it. The model's clock now goes back when its ledger is lost.

**Cost.** That acceptance is also needed if the clocks were right.

**Left.** If the operator excuses the only host that knows of an acceptance, nothing that a controller can read differs from a run without it.
