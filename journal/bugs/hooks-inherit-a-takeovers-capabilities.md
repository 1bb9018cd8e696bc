# Hooks and supervisors inherited a takeover's capabilities

**Found by** a tester, a model.

**How it showed.** The guide gives the daemon `CAP_KILL`, `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH` as ambient ones. Every supervisor and every hook had all three. QEMU had none, since its confinement drops all.

**Fix.** The daemon takes them from its inheritable set before it starts a thread. It lends the last two to an import's supervisor, which reads the memory of libvirt's QEMU, and passes them on to nobody.
Any other capability still reaches the hook, since an operator may have given it for that.

**Left.** That supervisor keeps its two until its VM moves. Capabilities are a thread's own, so it could not drop them in all its threads at once.
Descriptors of `/proc/PID/mem` from the daemon would need none, but each read then copies twice while the guest stands. That was not built.

**Test.** `no_hook_inherits_the_capabilities_for_a_takeover`.
