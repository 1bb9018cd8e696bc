# A boot afresh beside a controller of 0.3.0 left the lost guest behind

**Found by** the tester of the record, a model.

**How it showed.** A new controller crashed during `recover --afresh`, and an old one audited the host. The lost guest stayed beside
its successor, the repeat was refused as another request, and so was every call by that name.

**Cause.** 0.3.0 recorded the successor as running, deleted nothing, and dropped the field that names its predecessor.

**Fix.** The claim also names the successor in the lost guest's record, which 0.3.0 has no cause to rewrite. Calls by name follow
that link. A new controller deletes a lost guest whose successor has started, within a second and before any boot afresh.

**Test.** `tests::retirees::a_lost_guest_goes_once_an_old_controller_has_recorded_its_successors_start`.

**Cost.** Each controller looks over the lost guests once a second.
