# A restart under a new id was logged as a stranger's recovery

**Found by** a tester of patch nights, a model, on the real program. Its script was lost, so the case was staged again from its name.

**Cause.** A guest whose epochs no host remembers is restarted by a boot afresh. That stored no caller, so its event was `guest_recovered` by `@unknown`.

**Fix.** A boot afresh that nobody has asked for says so, and is logged as `guest_restarted`.

**Test.** `a_restart_under_a_new_id_is_logged_as_a_restart`.

**Cost.** None known.
