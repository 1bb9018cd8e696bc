# A host emulated, and did not say why

**Found by** the newcomer who tried 0.5, a model.

**How it showed.** A rebooted host offered only emulation, and a rollout was blocked.

**Cause.** The probe threw away the reason for which KVM had failed.

**Fix.** The host's offer and its log have it, as `no_kvm`.

**Test.** `a_host_that_falls_back_to_emulation_says_why`.

**Not changed.** The daemon probes once. A VM moves only between hosts with its own accelerator, so hosts that changed theirs unasked would
leave their emulated VMs nowhere to go.

**Cost.** A host's offer has a new key, `no_kvm`.
