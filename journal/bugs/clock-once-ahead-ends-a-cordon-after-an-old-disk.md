# Stamps that were given out twice ended a cordon

**Found by** the tester of the record, on 0.3.0.

**How it showed.** After a clock had been a day ahead, a ledger on an old disk labelled a rebooting host four times. Its drain's
cordon was gone.

**Cause.** Stamps that are ahead of the clock are a counter, so the old ledger gave out the forgotten ones again. The host found
its own among the ancestors.

**Fix.** A mark names each ancestor by its stamp and 32 bits of its digest, and the same version with another digest is a fork.
Random steps between stamps were considered, but stamps would then never meet the clock again.

**Test.** `a_ledger_that_gives_out_forgotten_stamps_again_ends_no_cordon`, in the controller.

**Cost.** A new field in the mark and its entry, of up to 900 bytes. A host of 0.3.0 does not check it, so there only a rollback
that is noticed is caught.
