# A restart sets `steps` and `reboots` back

**Found by** the tester of the core, a model.

**How it showed.** Both began at zero again, under the same id.

**Cause.** They were the counts of one process.

**Fix.** Nobody knows where the dead process had got to, so each restart adds 10^12 steps and 10^9 reboots where they are shown. A first try
did so for every recovery, but a saved copy that loses nothing must not seem to step under a hold.

**Test.** `steps_and_reboots_do_not_go_back_in_a_restart`.

**Cost.** `steps` and `reboots` are no plain counts after a restart. A guest's state has a new field, `restarts`.
