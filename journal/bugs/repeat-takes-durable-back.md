# A repeat takes `durable` back

**Found by** a tester, which is a model.

**How it showed.** A durable timed pause, renewal, resume or wake was repeated while its host was cut off, and said `durable: false`.

**Cause.** The daemon remembered only which lasting stops it had called durable.

**Fix.** It does so for every command that it copies: by the stamp, or for the last 32 whose stamps may be older, by the id. A later daemon or host answers the repeat of a pause, resume or wake with `unreachable` until it can tell. It cannot tell a repeated timed renewal, start or reboot from a first try, and can still say `false` of those.

**Test.** `no_repeat_takes_back_that_its_command_was_durable`, and `a_later_host_does_not_deny_that_a_timed_pause_or_its_resume_was_durable`. A recorded load showed the second case once in 277 repeats, after the first fix.

**Cost.** A new daemon reads a guest's state before its first command of any kind.
