# The rerun of a failed delete said `not_found`, and the guest came back

**Found by** the tester of recoveries, a model.

**How it showed.** No host was up to store a lost guest's deletion. Its rerun by name said `not_found`, and a lost ledger brought the guest
back.

**Cause.** The client asks for the guest's id first, and only a deletion waited for the grave.

**Fix.** Showing a guest by name waits for it too, before it says `not_found`.

**Test.** `afresh::the_repeat_of_a_lost_guests_deletion_waits_for_a_host_to_store_it`.

**Cost.** While no host can store it, showing that name gets `unreachable`.
