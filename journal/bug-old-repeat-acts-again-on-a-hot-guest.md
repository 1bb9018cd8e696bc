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

**What is left.** After 2 million receipts, a repeated pause, suspend or reboot without `seen_epoch` is new again.
Bounded memory cannot tell every old id of a caller's choosing from a new one. A filter that never forgets fills up, and
then refuses every new command. Refusing commands until the digests are 12 hours old would limit a guest to 48 a second.
