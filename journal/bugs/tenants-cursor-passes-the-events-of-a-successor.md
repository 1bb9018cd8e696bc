# A tenant's cursor passed the events of a guest that was booted afresh

**Found by** a tester, which is a model.

**How it showed.** A labelled token followed `?guest=NAME`. It never got `guest_recovered` or the new guest's notice, and saw no gap.

**Cause.** Such a token reads by the guest's id, since an earlier guest of the name may have been another tenant's. The id was fixed for the whole wait.

**Fix.** It also reads the guests that were booted in that one's place, and those in whose place that one was. A page is read again if one has come meanwhile.

**Test.** `a_tenant_that_follows_a_name_gets_the_events_of_a_guest_that_is_booted_afresh`.

**Cost.** None that was measured. A predecessor's events are out of the tenant's reach once the ledger has dropped the records that link them.
