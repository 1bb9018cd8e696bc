# The host that acts judges the token

## The problem

A tester, a model, found two ways in. A controller without its ledger had a token judged by the guest's former host, and then followed the guest to
a host that knew the token to be revoked, where it deleted the guest. And a host behind a one-way firewall saw in every heartbeat's answer that its
list was old, and took the token for 20 s and more, since only a controller's call could bring the list.

## Options

| Option | Round trips to the host for a pause, with and without a ledger | Trouble |
| --- | --- | --- |
| As it was: ask the host in the view first | 2, 3 | The wrong host |
| Ask each host before each call | 2, 2; but 2 for a resume too | The host can hear of the revocation in between |
| Only send the token with the call | 2, 2 | A host of 0.4.0 skips it, and so does any path that forgets to send it |
| Send it, and without a ledger also ask each host first | 2, 2 | None found |

The last was built. The question that a host has just answered also serves as [the probe before a pause](withdrawals.md), which saves the third trip.

The token is a property of the serving task, and every call from that task carries it. An argument on each call would be plainer, but each new call would
have to remember it. A spawned task does not inherit it, so no revocation stops a withdrawal.

A host's doubts count only if the ledger has not taken the token. Else each revocation would refuse pauses in the whole fleet for as long as it spreads.

## Fetching

A host that sees another digest asks for the list: the last 16 entries if those are all that it lacks, or else pages, at the pace of other exchanges.
It does so also for a stale controller, and when it is retired, since either can only take rights away. Only a current controller's digest makes it refuse.
That doubt is in its notes, so a restart does not end it.

## Wrong guesses

- *Another digest means that the host is behind.* It is as often ahead, since a revocation is pushed to it while a heartbeat's answer is on its way. So it
  remembers the last digest that it agreed with, and the last that it fetched.
- *A pause that gets 401 took no hold.* One host can take it and pass the guest on without answering, and the next refuse the token. So it is withdrawn.
- *Every call under a guest's path is its host's to judge.* A change of rules is written to the ledger, which must then judge.

## What is left

[A host that hears no controller which knows](limit-unheard-revocations.md). Cutting the 60 s in which it still deletes guests was weighed and not done:
deletions in a short outage of the ledger are documented to work, and no length closes the window.

**Tests.** `scripts/revocations.rs` in the simulator, and `a_node_that_doubts_its_revocations_serves_nothing_but_withdrawals` in `engine/http`.
