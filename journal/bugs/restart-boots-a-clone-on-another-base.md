# A restart booted a clone on another base

**Found by** the tester of leads and known bugs, a model.

**How it showed.** `on-failure` did what [a recovery](recovery-boots-a-clone-on-another-base.md) did.

**Cause.** The same.

**Fix.** The same, so the restart waits for the clone's host.

**Test.** `a_shared_clone_boots_on_another_hosts_base_only_at_an_operators_word`. It shows the recovery; the restart was seen to wait in the tester's
script.

**Cost.** Such a clone no longer restarts elsewhere by itself.
