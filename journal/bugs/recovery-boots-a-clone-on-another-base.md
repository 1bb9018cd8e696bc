# A recovery booted a clone on another base

**Found by** the tester of disks, a model.

**How it showed.** A clone on shared storage was recovered on a host whose local base of that name had other content.

**Cause.** Only moves compare digests.

**Fix.** Such a clone starts only on its last host, which is not safe meanwhile. An operator can vouch for another host with `accept_older_disks`. A
digest in the definition would bar the VM from every earlier release.

**Test.** `a_shared_clone_boots_on_another_hosts_base_only_at_an_operators_word`.

**Cost.** Such a clone no longer restarts elsewhere by itself.
