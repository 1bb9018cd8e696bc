# A daemon's restart outdated a stopped VM's copy

**Found by** a tester of [the half tick](skipped-round-lets-an-old-disk-boot.md), a model.

**How it showed.** A VM took 7 s to shut down. Its folder was copied, and the daemon was restarted at once. The copy was refused as "older than its last run".

**Cause.** A look during the shutdown noted the VM as running, and only the next look, up to 5 s after the stop, took that back. So the next daemon gave the folder half a tick.

**Fix.** At first, a VM that was shutting down was not noted as running. That [hid the run of one that ignored its shutdown](ignored-shutdown-hides-a-run-from-the-next-daemon.md). Now the next daemon asks the VM when it stopped.

**Test.** `a_copy_from_just_after_a_slow_shutdown_stays_current_across_a_daemons_restart`, which was seen to fail first.

**Cost.** None known. No field or refusal is new.
