# A retried final pause kept a second copy of memory

**Found by** a tester, a model.

**How it showed.** After a seal was taken back, the destination's supervisor kept 1,403 MiB beside QEMU's 1,450, for good.

**Cause.** The pages passed to the next QEMU in vectors of 1 MiB, which glibc keeps when they are freed.

**Fix.** They pass in one vector, which is a mapping of its own from 32 MiB on.

**Test.** None in the project: with a VM of 128 MiB, 0.6.0 kept nothing either. The tester's script, with 1.5 GiB, now finds 6 MiB in the supervisor.

**Cost.** Nothing is freed before the last page has been stored, which the host has set aside already.
