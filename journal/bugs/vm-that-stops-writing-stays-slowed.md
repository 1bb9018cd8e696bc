# A VM that stopped writing stayed slowed

**Found by** an earlier tester, a model, in the script `idle-vm-is-throttled-and-aborted-in-a-long-pass`.

**How it showed.** A slowed VM fell idle, and was held back for the rest of that pass.

**Cause.** After the first pass, only QEMU's next look at its log told of writes.

**A fix that was undone.** 853cc555 sampled memory in later passes too, and let a guest go once the sample stood still. But a page counted once in each pass, so a guest that had spoiled all of its pages looked idle.

**Fix.** The supervisor keeps the time of each sampled page's last change. A lull begins when few pages have changed, after an equal time of running in which six times as many had their last change.
A guest that rewrites the same pages has none. The policy lets a guest go in a lull, until it writes a quarter of what the link carries.
A mistake can spoil a pass. So that is risked only with over 10 s of it left, and not again after a round that it may have spoiled.

**Weighed.** The vCPUs' own time shows no lull, since even an idle guest uses up a small share.

**Tests.** `a_guest_that_stops_writing_is_let_go_within_its_pass` was marked as expected to fail, and now feeds the policy the new figure.
`a_lull_spoils_no_short_pass_and_no_second_round` and `only_a_guest_that_has_all_but_stopped_writing_has_a_lull` are new, and were not seen to fail first.

**The script still says `FAULT`,** and so does its control. It allows no slowing from 0.5 s after the guest's order to stop, and a sample needs about that long. With its polls printed, the guest was slowed at
those of 0.0 and 0.3 s in two runs. Without the fix it was slowed at all of them, for 16 s. In the last 10 s of a pass, a guest stays slowed.

**Cost.** A slowed VM's supervisor reads 4 MiB five times a second until the final pause. A guest that misleads the sample takes one more round. A sample has a new field, `lull_bytes`.
