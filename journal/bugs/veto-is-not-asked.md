# A veto was not asked

**Found by** a tester, which is a model. A resume with `--before` patched the hosts that were ready. With `--import`, domains were taken over before the question.

**Cause.** Nothing noted that a turn had had no check, and imports come before the turn.

**Fix.** Such a turn leads to no patch, and is taken back. With imports, a first turn only asks the check.

**Test.** `a_veto_that_a_resume_adds_is_asked_about_hosts_that_are_ready`. The simulator has no libvirt, so the import has no test in the project.

**Cost.** With `--import`, each host is asked about twice.
