# A saved copy was used twice

**Found by** the model that fixed [a failed recovery's loss of the copy](failed-recovery-deletes-the-last-copy.md).

**How it showed.** In the simulator, a recovered guest ran, and died before a slow disk had noted its start. The next recovery started the same memory again.

**Cause.** The process ran from the moment that it was loaded, and the note came afterwards.

**Fix.** The process is loaded with its gate closed (`State::loaded_by`), and refuses commands and moves. The daemon opens it with `Order::LetRun` once its own disk or the keeper's has the note.
The field holds the recovery's order, so a daemon that adopts the process finishes in the same way. If neither disk takes the note, the daemon tries again each second.

| Weighed | Trouble |
| --- | --- |
| An engine's hold | It lapses with its daemon. |
| A pause | It would be copied as a stop, travel in a move, and use up epochs. |
| The note before the process | A power cut during a long load would use up a copy that never ran. |
| Ending the process if no note can be made | The keeper may have made one whose answer was lost, and deleted the file. |

**Test.** `a_recovered_guest_runs_only_once_its_saved_copy_is_used_up` and the one after it, in the simulator's `recoveries`. Both were seen to fail first.
Three older tests killed the guest or its daemon when it began to run, to strike before the note. They now do so when it is loaded.

**First try.** A guest that waited for a disk was shown to the ledger, which then had its copy deleted although it had never run. The tester of this fix, a model, found that with
`last-copy-that-never-ran-is-deleted`. It now shows as starting until it runs (`a_guest_that_dies_while_it_waits_for_a_disk_keeps_its_copy`, written with that fix, and not seen to fail first).

A keeper also deleted the used file only after the guest had begun to run, so its daemon's death left that as a snapshot. It now does so first.
`a_recovery_whose_daemon_dies_as_the_guest_starts_answers_its_repeat_and_uses_up_the_copy` was seen to fail on that.

**After a daemon's restart.** A daemon that adopted a loaded guest reported it as running, so its death before the note cost the copy. It now reports it as its predecessor did:
as starting, and in the saved copy's generation. The new generation alone would have had a rebuilt ledger delete the copy. A late status cannot put `loaded_by` back.
`a_waiting_guest_that_dies_after_its_daemon_has_restarted_keeps_its_copy` was seen to fail first.

**Left.** A daemon of 0.5.0 that adopts one never lets it run, and shows it as running (`loaded-guest-never-runs-under-a-daemon-of-0.5.0`, which has no test).

**Cost.** A recovered guest runs one disk write later, and not at all while both disks fail. A death between the note and the first step uses up a copy that never ran.
The daemon and the supervisor have one more order and one more field. A host of an earlier release still recovers as it did.
