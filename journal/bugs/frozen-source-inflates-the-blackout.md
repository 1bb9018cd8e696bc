# A frozen source daemon inflated the blackout

A daemon was frozen for 6 s in a switch-over. Its guest took itself back after 1 s, and the move reported 6,006 ms and `overran`. When the
destination's answer lay unread, a guest that ran there at once was given 457 ms.

**Cause.** The daemon ended the blackout when it learned of the end. An answer says how long the guest has run, but not how old it is itself.

**Fix.** A blackout that seems longer than 100 ms is dated anew. If the guest stayed, its history has the end of the hold, and a VM's supervisor says since when QEMU
runs. If it left, the destination is asked once more. Each figure is an upper bound, so the least counts. The handoff does not wait for any of it.

A timer that notices the daemon's own sleep was weighed. It would miss a message that the network held up.

**Tests.** `a_source_daemons_sleep_is_no_part_of_the_blackout`, and the script after it.

**Left.** If the destination does not answer that question, or the VM's process is of 0.4.0, the figure is the old upper bound.
`a_blackout_can_include_the_source_daemons_sleep_if_the_destination_then_does_not_answer` asserts that limit for the first.
