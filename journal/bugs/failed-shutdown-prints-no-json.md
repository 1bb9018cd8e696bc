# A shutdown that did not finish printed no JSON

**Found** by the tester of clients, a model. With `--json` it exited with 1, and stdout was empty.

**Cause.** It failed with the error that means that the reply has been printed.

**Fix.** It prints the reply first, and so does `guest start`.

**Test.** `a_shutdown_that_does_not_finish_prints_its_reply` in `testing/system/cluster/abandoned_clients.rs`.

**Cost.** None known. Such a command now prints more.
