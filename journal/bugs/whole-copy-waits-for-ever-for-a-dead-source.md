# A whole copy waited for ever for a dead source

**Found by** the tester of VMs, a model.

**How it showed.** The source's process died sealed while the path between the hosts was cut. The destination neither ran nor saved its copy, even once the source
was retired. After a pledge it saved the copy, and no controller recovered it.

**Cause.** An order to the dead process failed before the daemon had taken that process off its list. The part finished, and its last word lacked `died`.
The ledger asks no finished host again, and passed that word on for ever.

**Fix.** Only the watch on the process tells a part of its death. Whoever hears that a source has finished sealed also takes it for dead, which
mends the words of 0.3.0 and those that are recorded already.

**Test.** `a_source_that_has_finished_sealed_has_died_though_it_does_not_say_so`. The race itself was shown only by the tester's scripts.
Two tries to stage it in the simulator, with a process that is slow to end, passed without the fix too.
