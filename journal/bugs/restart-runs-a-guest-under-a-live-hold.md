# A restart runs a guest under a hold with a ttl

**Found by** the tester of clients' records, a model.

**How it showed.** A guest that was paused for ten minutes ran as soon as its dead process was replaced.

**Cause.** Only holds without a ttl were copied. P1 promised more than P4, and the stronger one now holds.

**Fix.** The daemon reads the guest 0.25 s after a pause, and sends its holds with the next batch. If only the process dies, it uses the
state that came with the last answer. The resume of a hold that has been copied waits for the copy.

**Test.** `a_hold_with_a_ttl_outlives_a_restart_for_the_time_that_it_has_left`.

**Cost.** No pause waits. Short pauses now cause up to one call and one write a second at each neighbour. A host that dies within 1.5 s of
the pause loses the hold.
