# A host was done before its scheduled reboot

**Found by** the tester of reports, on 0.3.0.

**How it showed.** Each patch ended with `shutdown -r +1`. Three hosts were done within 3 s under `--max-hosts-down 1`, and would
have rebooted together.

**Cause.** The controller called the daemon after `finish`, but took `shutdown_due` from the last heartbeat.

**Fix.** The inventory says whether a shutdown is due, and the turn ends only on that fresh answer. A daemon of 0.3.0 does not
say, so its turn ends three heartbeats after `finish`. A member of etcd counts as down while a shutdown of its host is due.

**Test.** `a_host_is_not_done_while_the_reboot_that_its_patch_has_scheduled_is_to_come` on real processes, and
`a_member_counts_as_down_while_a_shutdown_of_its_machine_is_due` in the controller.

**Cost.** A new field in the inventory. A turn of a host that stays on 0.3.0 takes 3 s longer.
