# A restart undoes a command that a controller knows

**Found by** a tester, which is a model.

**How it showed.** A host could reach no other, answered `durable: false` through a controller, and lost power. A timed pause, a start or a reboot was undone. So was any stop if the controller could not reach the ledger, or had 256 records waiting for that guest.

**Cause.** The controller stored a reminder only of a lasting stop, only while it had room, and without looking whether that had worked.

**Fix.** [Every such command has a reminder](../what-a-recovery-inherits.md), and gets `unreachable` if that is neither stored nor needless by its deadline. Beyond 256, one reminder stands for all, and holds the recovered guest.

**Test.** `a_restart_undoes_no_timed_pause_that_only_a_controller_knows`, `a_restart_undoes_no_start_that_only_a_controller_knows`, `a_stop_that_neither_another_host_nor_the_ledger_has_is_not_confirmed` and `a_controller_remembers_a_stop_however_many_came_before_it`.

**Cost.** While a guest's host reaches too few hosts and the ledger is away too, a controller refuses its pauses. The host's own API still takes them.
