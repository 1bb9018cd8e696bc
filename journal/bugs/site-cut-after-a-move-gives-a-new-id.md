# A power cut just after a move gives a guest a new id

**Found by** a tester, which is a model.

**How it showed.** Twelve hosts lost power 0.3 s after some moves, and no disk was lost. Some guests restarted under new ids.

**Cause.** The new host's keepers had yet to write their first copy, and were taken to have lost it.

**Fix.** A guest counts as forgotten only if most keepers of every copy since its last recovery lack it. Writing the first copy at once would have cost four flushes a move, and only narrowed the gap.

**Test.** `a_guest_keeps_its_id_if_a_large_site_loses_power_just_after_its_move`.

**Cost.** None.
