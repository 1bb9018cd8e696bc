# A repeated cordon named a cordon that never was

**Found by** the tester of histories, on 0.3.0.

**How it showed.** After a cordon, an uncordon and a lost ledger, the cordon's repeat gave another id and time.

**Cause.** The mark remembered only the request's hash, so the id was made from the mark's present stamp.

**Fix.** The mark keeps the ids of its last 16 ended cordons, and a repeat finds its own among them.

**Test.** `a_repeat_after_a_lost_ledger_names_the_cordon_that_it_took`, in the controller.

**Cost.** A new field in the mark, of up to 570 bytes.
