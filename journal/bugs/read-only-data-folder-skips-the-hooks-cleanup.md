# A read-only data folder skipped the hook's cleanup

**Found by** the tester of stress, a model.

**How it showed.** Such a host was drained, and `cleanup` never ran.

**Cause.** The shell runs nothing if it cannot open the log.

**Fix.** The keeper tries the log in the background for 2 s, and otherwise runs the hook without it.

**Test.** `a_hook_is_called_although_its_log_fails_or_hangs`.

**Cost.** Such a call waits up to 2 s, and what the hook prints is lost.
