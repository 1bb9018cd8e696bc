# A hung data folder hung a VM's start

**Found by** the tester of stress, a model.

**How it showed.** On a host with a hook, a started VM showed `running` with no QEMU for as long as the folder hung.

**Cause.** The log was opened outside the call's limit, and the supervisor had none of its own.

**Fix.** The keeper tries the log in the background for 2 s, and otherwise runs the hook without it. The supervisor waits 35 s at most.

**Test.** `a_hook_is_called_although_its_log_fails_or_hangs`.

**Cost.** Such a call waits up to 2 s, and what the hook prints is lost. A start fails if the keeper takes over 35 s.
