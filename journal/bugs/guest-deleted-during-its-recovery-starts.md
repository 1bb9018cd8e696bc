# A guest that was deleted during its recovery started afterwards

**Found by** the tester of recoveries, a model.

**How it showed.** The deletion succeeded while a host fetched the saved copy, and that host then started the guest.

**Cause.** A host that is still fetching says `not_here`, which was taken for still lost.

**Fix.** The write that deletes a lost guest is refused while a host keeps room for its recovery.

**Test.** `afresh::a_guest_is_not_deleted_while_its_recovery_fetches_it`.

**Cost.** After a recovery whose outcome is unknown, a deletion can be refused for 16 s.
