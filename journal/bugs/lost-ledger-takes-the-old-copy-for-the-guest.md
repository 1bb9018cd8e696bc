# A lost ledger takes an old copy for the guest

**Found by** the tester of fencing, a model.

**How it showed.** After a wrong `--powered-off` and a restart, the ledger was lost and the old host reported first. Pauses then went to the
old copy while the guest ran.

**Cause.** The first report won, and an unsigned claim never displaces it.

**Fix.** That rule stays. But a host now reports which of its copies bear a stray's hold, and such a copy yields to a later recovery. It
also refuses callers' commands, so none succeeds meanwhile.

**Test.** `an_old_copy_that_reports_first_yields_to_the_restarted_guest`.

The tester's script no longer gets that far. Its controller shares the host's machine, finds the guest's process there, and rightly refuses the `--powered-off`.

**Cost.** A host's inventory has a new field, `strays`. Such a copy refuses callers' commands.
