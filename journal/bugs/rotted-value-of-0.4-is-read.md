# A rotted value of 0.4.0 was read

**Found** by the model that added [checksums](../ledger-checksums.md), and shown with a test. In a store too large to hash, a controller read a damaged value that had none.

**Cause.** Only the slow search compared such values.

**Fix.** A page that has any is read from the other members too, until one agrees. If two disagree with it, the member counts as rotted. If one does and the third is silent, the read fails and is tried again.

**Weighed.** Rewriting all old values once would give a rotted one a good checksum, and change the digests of what hosts carry.

**Test.** `a_rotted_value_without_a_checksum_is_not_read` in `control/etcd-member/tests/etcd/supervisor.rs`.

**Cost.** A ledger that 0.4.0 has written to is read up to three times at a controller's start. A controller that reaches no second member still takes the first one's word.
