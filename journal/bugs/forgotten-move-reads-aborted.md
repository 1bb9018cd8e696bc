# A move that nobody remembered read `aborted`

**Found by** the handoff's model, which excused both cases.

**How it showed.** The guest ran on the destination, both hosts lost power, and the move read `aborted`, in two ways:

- etcd had lost the clearance unnoticed, so the record looked uncleared.
- The source's process had died sealed. The source witnessed the revival, and lost its mark before it could report that.

**Cause.** Closing a move took the lack of a clearance or of a revival for proof, without asking who could have forgotten it.

**Fix.** Such a move gets no outcome. A controller reads the ledger's term before it closes one, and trusts the lack of a clearance only within the term that could not have lost it. The record
also notes when a source that died sealed has lost its mark.

**Test.** `no_abort_hides_a_commit_that_etcd_loses_unnoticed_while_both_hosts_lose_power` and `no_abort_hides_a_run_whose_witness_loses_power_too`. The model has lost both excuses.

**Cost.** A move that did abort has no outcome either, if it looks the same. On etcd, closing a stranded move takes one more read.

**Twins.** [A revival that only the ledger had witnessed](abort-hides-a-run-that-left-no-trace.md), and [a commit that all three disks have missed](old-disk-aborts-forgotten-move.md).
