# SIGTERM ended the hold, and the backup went on

**Found** by the tester of clients, a model. `guest pause web -- ./copy.sh` was sent SIGTERM. The script's shell ended,
the guest ran, and the copy that the script had started wrote its file.

**Cause.** Only the command's own process was signalled and waited for.

**Fix.** The CLI adopts orphans, so all that the command starts stays below it. On a signal it stops them all, sends
each SIGTERM, and keeps the hold until the last has ended. A second signal kills them. A process group would have taken
the terminal from the command, and missed whatever makes a session of its own.

**Test.** `a_signal_ends_all_that_the_command_has_started_before_the_hold` in `cluster/cli_holds.rs`.
