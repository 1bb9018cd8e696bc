# A VM ran without a write that its move could have found

**Who found it.** A model that read the guarantees against the brief. A tester, also a model, then showed a real loss that committed: a CD read that filled memory after the last scan.

**How it showed.** The move committed, the VM ran for seconds, and only then did `comparison` say `differed`. `compared_bytes` meanwhile claimed that all RAM had been read in the final pause.

**Cause.** Only a VM under KVM was compared before go, and only within a third of its limit. `compared_bytes` was set whatever had been read.

**Fix.** [The daemon decides](../comparing-before-go.md), under either accelerator. `compared_bytes` is set only by a pause that has compared. A VM that is too large is still open.

**Tests.** `a_vm_whose_comparison_fits_its_limit_never_runs_without_a_write_that_its_log_has_missed`, `a_move_counts_no_memory_as_compared_that_its_final_pause_has_not_read`,
and the marked `a_vm_that_is_too_large_to_compare_first_never_runs_without_such_a_write`, which is the first with the comparison left out.
