# A namesake on an old ledger disk hid a lost guest for good

**Found by** the tester of the latest fixes, a model, with 14 hosts.

**How it showed.** Guests were deleted and created again after the ledger's disk was copied. Their new host lost power, and the ledger came back on
the copy. Three to seven of eight were `not_found`, and `host recover` booted the others and succeeded.

**Cause.** A ledger took back no lost guest while it had a living one of that name. On an old disk that is the earlier one, until another host gives its
deletion back. By then the dead guest's host had been told to forget it. A loss from the signed record could be dropped in the same way.

**Fix.** A namesake no longer counts. Only what is known of the guest's own id does: a record, a grave, a deletion, or [a trimmed one](old-ledger-forgets-a-lost-guest-with-a-used-name.md).

**Weighed.** Asking again once all hosts have answered needs a note of what was refused, and still forgets the guest if the namesake's host is excused.

**Test.** `a_lost_guest_comes_back_although_an_old_ledger_takes_an_earlier_one_of_its_name_for_living`, in the controller.

**Cost.** A forgotten guest whose name was taken while its host was excused or retired is listed as lost beside the new one if that host returns, and calls by that name are refused until one is
deleted. [A later fix](returning-host-blocks-a-living-guests-name.md) narrows that. So is a deleted one listed, if the ledger has lost all trace of its deletion and a stale host gives it back.
