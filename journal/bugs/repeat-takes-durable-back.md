# A repeat takes `durable` back

**Found by** a tester, which is a model.

**How it showed.** A durable timed pause, renewal, resume or wake was repeated while its host was cut off, and said `durable: false`.

**Cause.** The daemon remembered only which lasting stops it had called durable.

**Fix.** It does so for every command that it copies: by the stamp, or for the last 32 whose stamps may be older, by the id. A later daemon or host does not know, and can still say `false` of these commands.

**Test.** `no_repeat_takes_back_that_its_command_was_durable`.

**Cost.** None.
