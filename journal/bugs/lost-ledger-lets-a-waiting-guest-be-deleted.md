# A lost ledger let a waiting guest be deleted

**Found by** a tester, a model, with real daemons.

**How it showed.** A guest was loaded from its saved copy, and waited for a failing disk. After an old or empty ledger it showed as `lost`, and its delete succeeded. Its process stayed.

**Cause.** Only `recovering_on` in the guest's record refuses such calls, and audits ignored a starting copy of a guest that the ledger knew.

**Fix.** An audit notes the recovery again, and a host's first answer is not whole until it has. News of a saved copy no longer drops the field.

**Weighed.** Noting it from an inventory that is older than the record. A failed recovery could then block the next for 16 s.

**Test.** `a_waiting_guest_is_neither_lost_nor_deleted_after_the_ledger_has_forgotten_its_recovery`, which was seen to fail first.

**Cost.** One write in such an audit.
