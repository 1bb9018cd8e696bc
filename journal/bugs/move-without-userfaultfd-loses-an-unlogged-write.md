# Without the kernel's log, a VM of over 128 MiB was not compared

**Found by** the tester of untried leads, a model.

**How it showed.** With `userfaultfd` forbidden, a page was changed behind QEMU's log. The move committed without it, and with
`compared_bytes` 0.

**Cause.** The comparison read a fixed 128 MiB under KVM, and nothing of a larger emulated VM.

**Fix.** It reads for as long as the blackout allows.

**Test.** `only_time_limits_a_comparison_without_the_kernels_log`.

**Cost.** Under KVM, a large VM's final pause grows by up to a quarter of `max_blackout`.

**Left.** What does not fit in that time is still taken on the word of the dirty log.
