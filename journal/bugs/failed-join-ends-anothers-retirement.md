# A join on the wrong host spent another's invitation

**Found by** the tester of leads.

**How it showed.** `join --replace` on hc refused hb's invitation, but hb was no longer retired and its own join failed.

**Cause.** The names were compared after the invitation was redeemed.

**Fix.** The name in the invitation is compared first.

**Test.** `a_join_on_the_wrong_host_spends_nothing`.

**Cost.** None.
