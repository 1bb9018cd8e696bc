# A late audit pauses a restarted guest for good

**Found by** the tester of clients' records, a model.

**How it showed.** Guests that had just been restarted were paused as strays.

**Cause.** An inventory from before the death was judged by a later view, and the pause names only the guest.

**Fix.** No copy is a stray on the host where the guest itself is, or is arriving. Older hosts would have ignored a generation in the pause.

**Test.** `a_report_from_before_a_restart_on_the_same_host_pauses_nothing`.

**Cost.** None known. No field or refusal is new.
