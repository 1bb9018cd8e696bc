# Shutting out a host's key

## The problem

Certificates were valid for ever. `host retire` made controllers refuse a name, but it is refused while
the host answers, and a thief's daemon answers. So a stolen key could not be shut out at all, and an
honest host could not get a new one without a new name, which its running guests cannot follow.

Any answer has to keep three things: safety and handoffs on any clock, a ledger that may come back
empty, and identity folders that already exist.

## Options

Only the last was built; the others were reasoned about.

| Option | A thief who uses the key | The risk to an honest fleet |
| --- | --- | --- |
| Short lifetimes, renewed by the daemon | Renews as well | Controllers that are away for a lifetime, or a host that boots in 1970, lock out hosts that have guests. |
| The same, and an expired certificate may still renew | Renews as well | None, and no gain either: what lets the host back in lets the thief in. |
| A renewal ends the old key | The first to renew wins, and that may be the thief | A host whose disk was restored is locked out. |
| X.509 revocation lists | Is shut out at the next handshake, and a busy connection never has one | Needs each certificate's serial. Nobody recorded those, and a lost ledger would forget them. |
| The ledger pins each host's key | Is shut out | An empty ledger trusts whoever reports first. |
| Generations, revoked through the list of revoked tokens | Is shut out | None: nothing happens until an administrator says so. |

Expiry protects against one thing that revocation does not: an old copy of a key that nobody knows to
have leaked, and that nobody has used yet. I judged that rarer, and cheaper, than a fleet that locks
itself out at night. So certificates still do not expire.

## Choice

A certificate names a host and a generation, and those that exist are generation 0. The id that gets
revoked is a hash of the two, so no record of issued certificates is needed, and the current generation
is simply the first that is not revoked. That list already reaches every host and comes back to an empty
ledger, so there is no new record and no new message.

A revocation names its generation, as a resume names its epoch. A retry that arrives late then cannot
hit the key that has replaced the stolen one.

To the engine a revoked host is a partitioned host, which every promise already covers.

The price: the list holds 10,000 ids, so this cannot re-key a fleet of 40,000. And these ids, unlike
those of tokens, can be guessed, so a host that lies in the first minute of a ledger's incarnation can
get another host shut out.

## Wrong guesses

- I first meant to check in the TLS verifier alone. Heartbeats keep a connection open for ever, and a
  controller calls a silent host before it believes the silence. So the check is on open connections,
  in both directions.
- Reading this code turned up a worse hole. To fetch a snapshot, a controller showed the host a
  five-minute token of scope `holds`. A stolen host could have used that to hold, snapshot and fetch any
  guest in the cluster. The token now opens that one file.
