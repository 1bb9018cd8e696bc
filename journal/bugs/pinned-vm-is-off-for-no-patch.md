# A pinned VM was shut down for a patch that could not begin

**Found by** a tester, which is a model. Its runner had given up; or a dead host counted as down after a controller's restart; or no other host could store the shutdown; or its whole spread group went down at once.

**Cause.** The shutdown asked fewer questions than the hand-out, and `ready` had no time limit. A hold that had ended was looked at again only after up to 30 minutes.

**Fix.** See [who may go](../who-may-go-in-a-rollout.md). Obstacles that cost nothing to ask about are asked about every 15 s.

**Test.** In `scripts/stays/returns.rs`, from `no_guest_stays_off_for_a_host_that_cannot_be_handed_out` to `no_guest_is_shut_down_while_no_other_host_could_store_that`.

**Cost.** One more write, and up to a second, for each host with pinned VMs. A spread group's hosts are patched one at a time.
