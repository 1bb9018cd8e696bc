# Open: a folder that goes back within one stay boots as current

**Found by** an earlier tester, a model.

**How it showed.** A local folder is put back to a time after its VM last moved there or was recovered. The older disk boots.

**Cause.** The note changes only with the guest's generation.

**Fix.** None was tried. A counter in the note, which rises with each start and is kept with the guest's stops, would narrow it to one run.

**Test.** `a_stopped_vm_does_not_start_with_a_folder_from_before_its_last_run`, which is expected to fail.
