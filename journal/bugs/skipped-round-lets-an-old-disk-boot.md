# A skipped round let an old disk boot

**Found by** the tester of records, a model.

**How it showed.** A folder that lacked far more than five minutes of its VM's run booted as current.

**Cause.** A round of [ticks](../dating-local-disks.md) was one loop over all VMs, after five minutes of sleep. A daemon's restart began that sleep again, a VM that was at rest just then
missed its turn, and a frozen one held up the others. Nothing dated a run that ended while no daemon ran.

**Fix.** A round only makes each VM owe a tick, and a daemon begins with one. The host looks at each VM by itself every 5 s, and ticks once that is seen to run.
Its notes say which VMs run, and the next daemon gives their folders a tick, even if they have stopped or died since.

**Failed.** That was a whole tick at first. A host that was restored with its notes then raised its old folder to the ledger's count, as
`a_host_that_goes_back_within_one_run_of_its_vm_boots_no_older_disk` showed. It is now half of one, and no number of those makes a whole.

That half tick had three faults: it [passed for the round's tick](second-restart-puts-off-the-dating.md), [replaced a successor's](late-half-tick-erases-a-successors-ticks.md),
and [followed a slow shutdown](stopped-vms-copy-is-outdated-by-a-restart.md).

**Tests.** `a_daemons_restart_puts_off_no_tick`, the two after it, and `a_run_that_no_daemon_has_seen_dates_the_folder`.

The tester of VMs, a model, showed the daemon's restart too, in the script `daemons-restart-puts-off-the-dating`. A folder that lacked eight minutes booted.

**Cost.** One question to each VM with local disks every 5 s. A copy of a folder that is made between a crash and the daemon's return reads as old afterwards, and must be accepted.

**Later.** While no daemon ran, nothing ticked, so a folder that was put back by then could lack all of that time. Now [the note itself says that its VM runs](restored-folder-boots-as-current.md), and the host keeps no list of runs.
