# A patch outlived its timeout when its runner died

**Found by** the tester of patch nights, a model.

**How it showed.** The runner's terminal hung up, and its script ran on. The controllers failed the host, an operator forced it to
`done`, a guest moved in, and the script then rebooted the host.

**Cause.** Only the runner kept the timeout. Catching SIGHUP was not enough: SIGKILL, a crash and SIGSTOP did the same.

**Fix.** Before each script the runner starts a timer process in a group of its own. The timer ends when the script does, or else
kills it at its timeout with all that it has started. It is a sibling, not a parent. So the script's `$PPID` is still the runner,
and either of the two is enough to keep the timeout.

**Test.** `a_patch_is_ended_in_time_after_its_runner_is_killed` and `a_patch_is_ended_in_time_while_its_runner_is_frozen`. A third
shows that a script keeps the time that it has left.

**Cost.** One more process for each running patch. Whoever kills both the runner and the timer still frees the script.
