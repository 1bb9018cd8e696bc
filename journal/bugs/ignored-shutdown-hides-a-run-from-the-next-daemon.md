# An ignored shutdown hid a run from the next daemon

**Found by** a tester of VMs, a model, in the script of this name and in `copy-after-a-vms-own-power-off-is-outdated-by-a-restart`. No release has either.

**How it showed.** A VM ignored a shutdown, its daemon died, and it ran for 320 s more. A folder that lacked that run then booted.
And the other way round: a VM powered itself off, its folder was copied, and the daemon restarted within 5 s. That current copy was refused.

**Cause.** The next daemon gave [half a tick](skipped-round-lets-an-old-disk-boot.md) to each VM that was noted as running, so the note had to guess when a run would end.
[An earlier fix](stopped-vms-copy-is-outdated-by-a-restart.md) guessed that a shutdown ends it, and nothing else.

**Fix.** Each VM that runs is noted, with the time of its last tick on its own clock. The next daemon asks it when it stopped, and leaves the folder alone if that was before it owed another tick.
A VM that is shutting down is looked at every 0.1 s, since no process is left to ask after a reboot.

The test showed a twin. A VM that came back stopped before its half tick began its [rest](idle-vms-backup-is-called-old.md) at the old date, which passed the copy for current. The rest now begins after that half tick.

**Tests.** `a_vm_that_ignores_its_shutdown_is_dated_by_the_next_daemon` and `a_vm_that_has_powered_itself_off_before_it_owed_a_tick_is_not_dated_by_the_next_daemon`. Neither was seen to fail in its present form. The two scripts failed before the fix, and pass after it.

**Left.** A copy is refused if the VM's process is gone too, and the daemon ended within 5 s of the VM's own power-off, or 0.1 s of an ordered one.

**Cost.** The entries of `disks_in_use` in the host's notes have a new form. A shutdown's tick waits for one more status call.
