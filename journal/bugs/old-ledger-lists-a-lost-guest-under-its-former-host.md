# An old ledger disk listed a lost guest under its former host

**Found by** the tester of the latest fixes, a model.

**How it showed.** A guest moved, and its new host lost power. The ledger came back on a disk from before the move, and that host some seconds later.
`host recover` for it found no lost guest.

**Cause.** A host's report of a dead guest counted only where the ledger had no record of it.

**Fix.** It also moves a lost guest's record of an earlier generation, unless that has a saved copy or a recovery.

**Test.** `a_guest_that_an_old_ledger_calls_lost_is_listed_under_the_later_host_on_which_it_died`, in the controller.

**Cost.** None.

## If the new host never returns

**Found by** the next tester of the latest fixes, a model. The guest stayed listed under its former host, and `host recover` for the retired one found no lost guest.

**Cause.** The former host's note of the departure counted only if the new host had answered this ledger.

**Fix.** Otherwise the guest is now recorded as missing from the new host. As before, it is called lost only once no host is awaited, and any host that runs it takes it back.

**Test.** `a_guest_that_moved_after_the_ledgers_disk_was_copied_is_lost_on_its_dead_host`, in the simulator.

**What stays.** A host reports its last 128 departures. A guest that left before those, or whose former host is dead too, shows [`host_unknown`](../carried-guests.md).

## If the former host has no note of the departure

**Found by** the tester of the operator's tools, a model. The guest is recorded as lost on its new host. Its former one is reinstalled, or ran 0.3.0 during the move.
On a ledger disk from before the move, with every host up, the guest is lost under the former host, and `host recover` for the new one finds nothing.

**Cause.** The loss that hosts carry was taken back only over a record that was itself given back, and not over the old disk's live one.

**Fix.** While the ledger gathers, a carried loss also replaces an undisputed live record of an earlier generation. From there all goes as on an empty ledger. This costs nothing.

**Test.** `a_guest_stays_lost_on_its_later_host_although_its_former_one_has_lost_its_disk`, in the simulator.
