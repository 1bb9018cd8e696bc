# A VM folder could hold the host's own data

**Found by.** The testers of real VMs and of system interfaces, both models.

**How it showed.** With a data folder that did not exist yet, the daemon started and gave a VM its `owner.json` as a
log.

**Cause.** A path that could not be resolved was taken for no overlap.

**Fix.** Paths are resolved as far as they exist, through dangling links too. A folder that holds `/dev/shm` is refused
as well.

**Test.** `daemon::vms::tests::a_vm_folder_holds_nothing_of_the_hosts_even_before_it_exists`.
