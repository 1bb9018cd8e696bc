# A read-only folder could never be accepted

**Found by** the tester of the fixes of disks, a model.

**How it showed.** Images had moved to a read-only volume, and their VM stayed lost despite the operator's word. No release has this.

**Cause.** The word counted only if the host could remove its file.

**Fix.** It counts if it is there.

**Test.** `an_operator_can_accept_a_read_only_volume`, which needs root.

**Cost.** On a read-only volume the file stays, and goes on accepting that volume.
