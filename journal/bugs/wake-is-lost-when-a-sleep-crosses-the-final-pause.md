# A sleep that crossed the final pause lost its wake

**Found by.** The tester of real VMs, a model. A run of a thousand moves had met it once before.

**How it showed.** A VM suspended itself just as the final pause stopped it. After the move its wake was accepted, and
the guest polled for it for ever.

**Cause.** QEMU stored its run state for the stream inside our `stop`, and carried out the guest's request to sleep
after that. The authority said `suspended` and the stream did not, so the destination's QEMU saw no reason to wake
anybody. The runner's doubt was read only in a state that the sleep had replaced.

**Fix.** QEMU announces the stored state under the lock that it stores it with, so the order of its events decides: a
`SUSPEND` after `pre-switchover` gives the stream up. As a second guard, the source reads the run state from the
stream's last section, and proves no stream that calls a sleeping guest awake. That covers snapshots too. The
destination cannot make this check, since QEMU does not show the flag.

**Test.** `runner::tests::a_stream_is_given_up_if_the_guest_fell_asleep_after_its_run_state_was_stored` in
`machines/qemu` plays back the monitor's traffic in both orders.

**Cost.** Such a move aborts, and a drain tries again. A VM that 0.3.0 started has its old supervisor for one more move.
