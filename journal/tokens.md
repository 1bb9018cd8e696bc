# Tokens

## The problem

Tokens must be made, scoped and revoked. Two other rules make that harder than a table in the
ledger. A host serves pauses while no controller is up, so it must check a token alone. And any disk,
the ledger's included, may come back empty, after which the operator needs a working token most.

## Options

Only the last was built; the others were reasoned about.

| Option | No controller | A wiped ledger | A stolen host |
| --- | --- | --- | --- |
| Random tokens, hashed in the ledger | A host cannot check | Everybody is locked out | Learns the tokens shown to it |
| The same, with every hash copied to every host | Works, once a new token has spread | Works, if hosts hand the hashes back | Can hand back a hash of its own, and so become an administrator |
| Tokens under a shared HMAC key | Works | Works | Can make any token |
| Short-lived signed tokens, with no revocation | Works until they expire, which a long outage reaches | Works | Learns the tokens shown to it |
| Ed25519 tokens, and a list of revoked ids | Works | Works | Learns the tokens shown to it |

## Choice

Ed25519 JWTs. What has to spread, and to be handed back, is then only a list that takes rights away.
The list only grows, so copies merge by union and need no order. A heartbeat carries a digest, and
the answer carries the list only if that differs. Controllers take a host's word only in the first
minute of a ledger's incarnation, which bounds the harm of a host that lies.

The price: a revoked token works on a host that has heard nothing since, and on a controller with a
new ledger until the first host has reported. And the list can shrink only [behind a floor](revocations-expire.md).

A hold's owner is the token's name rather than its id, so that replacing a token does not strand a
job's holds. An administrator's command is sent first like anybody's, and again without an owner only
if the guest refuses it. So the authority has one rule and no notion of rank, and the server knows
exactly when to log a broken hold, at no cost to an ordinary resume.

## Wrong guesses

- My first design had a heartbeat carry the digest of the host's own list. A host that knew one id
  which the ledger would no longer accept would then have been sent the whole list every second, for
  ever. It carries the digest of the last list that it was sent.
- schemathesis found `GET /v1/tokens/self`, fed the id to the revoke route, and locked itself out of
  26 routes. Revoking one's own token is right, as after a leak, so `token sign` is the way back in.
