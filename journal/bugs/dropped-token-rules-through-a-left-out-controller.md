# A controller that missed a rotation took the dropped tokens

**Found** by the tester of clients, a model. It was down during `keys finish`. Back up, it let a dropped token drain a host
and revoke the new administrator.

**Cause.** The drop was only in identity folders, and that controller still had the ledger.

**Fix.** The drop is a mark among the revocations, which the ledger, controllers' folders and hosts keep. It is written
before any node drops a key. Controllers add it for rotations that 0.5.0 finished. A controller that is restored from before
a rotation would then have taken no token at all, so `token sign` lets its tokens outlast the drops that its folder knows of.

**Test.** `a_controller_that_missed_the_rotation_takes_no_dropped_token` in `testing/system/setup/left_out.rs`.

**Cost.** A left-out controller that still runs 0.5.0 ignores the mark, and lists it as a revoked id.

The tester of this fix found that left-out hosts never got the mark. `finish` now takes it to each that answers. One that is
down then [finds out by itself](host-that-was-down-takes-dropped-tokens.md).
