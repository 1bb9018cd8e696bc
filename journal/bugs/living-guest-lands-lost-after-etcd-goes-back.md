# A living guest read `lost` after etcd went back

**Found by** the simulator, and staged on real processes by the tester of histories, a model.

**How it showed.** A guest moved twice, and its first two hosts rebooted. etcd went back unnoticed to the middle of the first move,
while the third host was cut off. The move read `landed: lost`, and so did the guest, which ran.

**Cause.** Marks go with a reboot. A ledger that has not noticed its loss waits for no silent host, so it took the guest's absence for its death.

**Fix.** A source notes on its disk the ticket by which each guest left. After a reboot it answers `left` from that. Inventories carry the last
128, and a ledger that misses a guest on a host follows a departure of that generation or a later one. The guest is then `unreachable` on its silent host.

**Weighed.** Asking every host before each loss lets any silent host of the fleet hide every loss.

**What stays.** The note is written in the background, and 0.3.0 has none. If it is lost too, only the silent host knows, and the old answer remains.

**Test.** `a_ledger_that_goes_back_unnoticed_calls_no_guest_lost_that_lives_on_a_silent_host`.

**Cost.** About 150 bytes a departure in the notes and in each inventory. Release 0.3.0 skips both fields.
