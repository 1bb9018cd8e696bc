# An open poll gave a former tenant later events

**Found by** a tester, which is a model.

**How it showed.** A guest passed to bob while alice's `GET /v1/events?wait=60s` was open. She was sent a move of 10 s later. A wait at a console had the same gap.

**Cause.** After a wait the server checked the token's revocation again, but not its labels.

**Fix.** It checks both, in the same place.

**Test.** `an_open_poll_ends_when_its_guest_passes_to_another_tenant`.

**Cost.** On a host's own API, a labelled token's call to a console asks the guest once more.
