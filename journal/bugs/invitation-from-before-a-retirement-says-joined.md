# An invitation from before a retirement says "Joined"

**Found by** the tester of the operator's tools, a model.

**How it shows.** Cut the power of a host with a guest, and remove its folders. Invite it again, then retire it, and then run `join` with that invitation. It prints
"Joined as" and exits with 0. The host stays `retired`, and only its daemon's log says why. An invitation from after the retirement works.

**Cause.** `join` in `wire/server/src/joining.rs` goes by the invitation's `reinstates`, and does not ask whether the host has been retired since.

**Fix.** Such a join is refused.

**Test.** `no_host_joins_with_an_invitation_that_it_could_not_work_under` in `testing/system/setup/joining.rs`.

**Cost.** Such a host needs a new invitation.
