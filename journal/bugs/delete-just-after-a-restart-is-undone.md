# A delete just after a restart is undone

**Found by** a tester, which is a model.

**How it showed.** A guest died, restarted, and was deleted through its host within 0.2 s. The delete answered 200, and the guest came back.

**Cause.** An audit told the host of noted deaths and deletions in one list of ids. The late word on the death passed for one on the deletion.

**Fix.** The call says which are deaths, and gives the generations of those and of superseded deletions. A host of 0.6.0 ignores that, so the controller also leaves out a guest that has restarted meanwhile.

**Test.** `a_late_word_on_a_guests_death_does_not_pass_for_one_on_its_deletion`.

**Cost.** Two optional arguments of `forget_deleted`.
