# There is no last revocation

## The problem

The list of revoked ids only grew, so that its copies merge in any order, and it had to fit one transaction. The 10,001st revocation got
`no_capacity`, even if every earlier token had expired. A test showed that.

## Options

Only the last two were built.

| Option | A clock that is behind | A clock that is ahead | Tokens with no ttl |
| --- | --- | --- | --- |
| Each node drops an id when its token has expired | Takes the token, once an empty disk is filled from the others | Drops the id, and takes the token when the clock is set right | Still a last one |
| Drop ids behind a floor that refuses every token which expires by then | Safe | Safe, but can refuse good tokens | Still a last one |
| A key in the ledger for each revocation | Safe | Safe | No last one, but every host's notes grow for ever |

Each of the two mends what the other leaves. No ttl is the default, and a host's certificates have none, so a floor alone was not enough.

## How it works

- **The floor is an id in the list,** `until-SECONDS`. So it needed no new way to be signed, spread, stored or given back. A node drops what
  lies behind it in the step in which it takes it. The set of refused tokens still only grows.
- **The last 1,024 that seem expired stay.** Only then can the floor rise, and only to the expiry of a revoked token. So a clock that is
  years ahead refuses no good token unless over 1,024 revoked tokens have yet to expire. If so, tokens without a ttl still work, and a
  request for a short one is told how long it must be.
- **Release 0.4.0** reads only the book, so the first 10,000 ids are still listed there. The floor stays down until every host and controller
  says that it obeys one. An entry's expiry is signed but not in its label, so both releases get the same digest.

## Wrong guesses

- *An id names one token.* It is a hash of the request id, and a late repeat makes a new token under it. That one would have outlived the
  revocation, so it now ends with it. And where two copies give an id different expiries, the later counts.
- *The expiries fit in the book.* They would add about 460 kB to a record that can be 1 MB already, and 0.4.0 would drop them at its next write.

**Tests.** `tokens/tests.rs` in the controller, and `expired_revocations_leave_every_disk_and_no_old_disk_lets_their_tokens_in` in the simulator.
