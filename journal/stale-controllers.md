# A controller that cannot reach the ledger

## The problem

A watch that is cut off is as quiet as a ledger at rest, so a controller without etcd looked healthy.
On 0.2.1 it took a revoked token for as long as the cut lasted. It also kept its hosts: 5 of 18 still
took that token after 10 s, and a ledger that was rebuilt meanwhile never heard of their guests.

## Who judges a token

| Option | Cost | Fails when |
| --- | --- | --- |
| A stale controller refuses everything | | The ledger is down for all, and pauses must go on. |
| Its own word, for a second after the ledger last confirmed the view | None | A join in that second yields a certificate for good. |
| Ask the ledger at every call | A read for each | Pauses wait for the ledger. |
| Send the token's id with each call to a host | A field in every call | Calls that reach no host. |
| **Ask the ledger for calls on the fleet. For calls that a host could serve alone, its own word while current, and else that host's** | A read; or a round trip while stale | |

It is one check, before any handler, so a new route is safe unless it asks not to be. A revoked token
can then do through a stale controller only what it could do at the host itself.

The price is that the live page needs the ledger too. So did `/metrics` at first, which blinded monitoring in an outage;
now a host that is drawn at random judges its token.

## Who serves the hosts

| Option | Fails when |
| --- | --- |
| A stale controller refuses heartbeats | The ledger is down for all. Every host then dials every controller five times a second. |
| It asks the other controllers whether they can serve | It is cut off from them too, and the hosts are not. |
| **It says that it is stale, and the host tries one other controller with each heartbeat** | |

With the ledger down for all, that only doubles the heartbeats.

The controller asks the ledger four times a second, without waiting for earlier answers, and is
current for 1 s from the asking. So a ledger that takes under 750 ms stays good enough. A controller
that was stale calls itself so for 2 s more, and one that the others have removed waits as long to
return, since each return moves a share of the hosts.

With 18 hosts and three controllers, on a machine that was overloaded by other work, three cuts gave: not ready
after 0.8 to 0.9 s, a new revocation refused by every host after 1.5 to 2.0 s, and ready again 0.3 to 0.8 s after the
cut had healed. No host was called silent.

## Wrong guesses

- *A controller that may not return yet can wait for its removal as before.* It had been removed
  already, so that wait ended at once, and the loop spun. A test on paused time hung, and showed it.
