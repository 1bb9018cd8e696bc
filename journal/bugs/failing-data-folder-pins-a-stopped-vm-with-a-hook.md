# A failing data folder pinned a stopped VM

**Found by** the tester of stress, a model.

**How it showed.** On a host with a hook and a read-only data folder, a stopped VM could neither start nor move.

**Cause.** Each `prepare` failed at opening its log.

**Fix.** The keeper tries the log in the background for 2 s, and otherwise runs the hook without it.

**Test.** `a_hook_is_called_although_its_log_fails_or_hangs`.

**Cost.** Such a call waits up to 2 s, and what the hook prints is lost.
