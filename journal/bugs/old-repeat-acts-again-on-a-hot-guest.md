# An old repeat acted again on a busy guest

**Found** by the checker, in the only full night with faults, and shown on one machine by the tester of histories, a
model. After 33,000 commands a repeated suspend or pause acted again, and a repeated resume got `stale_epoch`.

**Cause.** A guest kept 32,768 receipts, which is 13 s of a hot one, and took an id that it had forgotten for a new one.

**Fix.** Each time the window has filled anew, the guest keeps 8 bytes of each key in it, sorted, for 64 windows. An id
that is found only there is refused as `too_old`. These runs never change, so they go ahead with the receipts, and the
destination derives later ones by itself: the final pause carries only what came since the last round. Past them, a
resume, wake or renewal whose stamp is that old gets `too_old` and not `stale_epoch`.

**Test.** `core/runstate/tests/old_requests.rs`, and `authority_that_keeps_one_receipt_whole` among the models.

**Under faults.** `lab run` moved one guest over 10 Mbit/s, under 3,000 pauses (held for 150 ms) and 1,000 late resumes
a second. The source was frozen twice, and the controller frozen twice and killed once. In one run each, the unchanged
checker found P1 broken on 0.3.0, and all promises kept now, with 1,239 answers of `too_old`.

**Cost.** 256 KiB of memory and of each move for every 32,768 receipts, up to 16 MiB. A command searches up to 64 runs.
A host of 0.3.0 skips the digests, so a move there loses them, and its guests get them only after a move.

**The second fix: by time.** That left a repeat new again after 2 million receipts. Now the digests of pauses, renewals,
suspends and reboots outlive their run by 12 hours of the guest's clock. While 2 million of those wait, new ones are
refused as `overloaded`. Refusing alone would let one hot client shut everybody out for hours. So ids that a daemon or the
Rust client makes are marked `auto.`, are not kept, and are never refused. One that a caller copies from a reply gets a
`seen_epoch` of 0, so it cannot act again either. `a_repeat_never_acts_for_12_hours_however_many_came_between` and the
three after it test that, with `an_id_from_a_reply_does_not_act_again_once_the_guest_has_forgotten_it` in `engine/http`.

**Its cost.** 8 to 16 bytes for each such command, up to 32 MiB more, and a byte for each receipt in a move. A guest that
gets over 48 such commands a second for hours can meet the refusal. Automatic ids are no longer 32 hex digits.

**Rejected.** A filter that never forgets fills up, and then refuses every new command. A time inside the id needs clocks that agree.
