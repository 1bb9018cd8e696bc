# A node that cannot know that its keys are current takes no token

## The problem

A tester of keys, a model, got a dropped token past a left-out host in three ways. Each time the host had drawn a conclusion that its evidence did not carry.

| It concluded | But |
| --- | --- |
| [Only the keys of my certificate are gone](bugs/host-left-out-twice-takes-dropped-tokens.md) | It hears of no further rotation |
| [I have my new certificate, so I have missed nothing](bugs/host-with-its-new-certificate-starts-on-dropped-tokens.md) | It may not have heard of the drop |
| [A controller admits me, so my keys are good](bugs/left-out-controller-brings-dropped-tokens-back.md) | That one can be left out too |

## The rule

The drop is a mark in the ledger. So one thing ends a doubt: a current ledger's digest of revocations that the host covers. A handshake can only begin one.

| The host | Refuses, retryably |
| --- | --- |
| Has started in an open rotation | Tokens from before the keys that sign now |
| Knows that `finish` has begun | The same, even after the ledger's word |
| Has met a node of later keys that it cannot talk to | All tokens. Those that a controller has proved to be dropped get `unauthorized`. |

The check is part of the host's one judgement of a token, so it also holds when a controller without a ledger asks.

## Options

| Option | Verdict |
| --- | --- |
| A shut-out host takes its newest keys' tokens while controllers' certificates name those | It would still take revoked ones for good, and know it. |
| Old tokens in an open rotation need the ledger's word of the last minute | A job's hold would lapse in an outage, and the minute would remain. |
| A host that starts without a controller takes no token | Commands are promised in an outage. It [asks its neighbours](limit-unheard-revocations.md) instead. |

## Cost

A host that missed `finish` serves nothing but withdrawals until `join --replace`. Before, tokens of the new keys worked there.
