# A retried final pause kept a second copy of memory

**Found by** a tester, a model.

**How it showed.** After a seal was taken back, the destination's supervisor kept 1,403 MiB beside QEMU's 1,450, for good.

**Cause.** The pages passed to the next QEMU in vectors of 1 MiB, which glibc keeps when they are freed.

**Fix.** They pass in one vector, which is a mapping of its own from 32 MiB on.

**Test.** `a_vm_outlasts_a_late_seal_with_the_pages_that_it_has_sent` now looks at the supervisor's memory.

**Cost.** Nothing is freed before the last page has been stored, which the host has set aside already.
