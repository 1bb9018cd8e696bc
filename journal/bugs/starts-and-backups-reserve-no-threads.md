# Starts and backups took the threads that other VMs may need

**Found** by the tester of limits, a model, by reading, as a twin of [the drain that killed VMs](drain-kills-vms-at-the-thread-limit.md).

**How it showed.** A host with only the 64 threads left that its running VM may start took a backup, and started a stopped VM.

**Cause.** Only arrivals and moves were checked, and an arrival left no room for the vCPUs of stopped VMs.

**Fix.** An arrival leaves room for all stopped VMs to start at once. A start, a backup and each of its readers is refused with `no_capacity`
if it would leave the running VMs too few.

**Test.** `no_arrival_start_backup_or_move_takes_the_threads_that_a_vm_may_need` in `testing/system/setup/vm_threads.rs`.

**Cost.** On a host that 0.5.0 has filled to its limit, a VM cannot be started or backed up until the limit is raised or guests have left.
