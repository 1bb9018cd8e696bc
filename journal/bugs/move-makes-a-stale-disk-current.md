# A move made a stale disk the current one

**Found by** the tester of untried leads, a model.

**How it showed.** A stopped VM's folder was restored to an earlier stay. Its move committed, and it booted that disk elsewhere.

**Cause.** As for [a start](stopped-vm-boots-a-folder-from-before-its-move.md).

**Fix.** The same check, once the move has begun.

**Test.** `a_stopped_vm_neither_starts_nor_moves_with_a_folder_from_an_earlier_stay`.

**Cost.** A stopped VM's move waits for one read of the folder, and a stale copy does not move.
