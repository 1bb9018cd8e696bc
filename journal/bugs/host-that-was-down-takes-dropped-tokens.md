# A host that was down during a rotation took the dropped tokens

**Found** by the tester of [the fix for controllers](dropped-token-rules-through-a-left-out-controller.md), a model. Back up, the host served
them on its own API until it joined again.

**Cause.** No controller takes its certificate any more, so no call could bring it the news.

**Fix.** The failed handshake is the news.

| The host | Sees | Answers its old keys' tokens with |
| --- | --- | --- |
| Missed `finish` | A controller that has proved itself, and then says "unknown authority" inside TLS | `unauthorized`, until it has a new certificate |
| Missed `rotate` too | A certificate that it cannot verify, whose subject names this cluster and later keys | `unreachable`, until the ledger's word |

It notes either in `shut-out` in its identity folder. [All other tokens](../doubting-keys.md) get `unreachable`.

The tester of this fix showed that a slow first handshake left a second in which the tokens worked. So a host that starts in an open rotation answers
them with `unreachable` until it has heard from the ledger. That costs them its API if it restarts in an outage, between `rotate` and `finish`.

**Weighed.** Controllers could keep their old keys to call such hosts, but the point of `finish` is that those are gone. Doubting at any unknown
certificate would lock the operator out of the old hosts when a new cluster is made at the same address.

**Tests.** `a_host_that_was_down_during_finish_takes_no_dropped_token` and `a_host_that_was_down_for_the_whole_rotation_takes_no_dropped_token` in `testing/system/setup/left_out.rs`.

**Cost.** Whoever can answer at a controller's address can make a host's own API refuse tokens, retryably, until a true controller has answered it.

**Left.** Certificates that 0.5.0 has issued name no keys, so the second row needs their renewal. A host that reaches no controller sees the same in its neighbours' certificates, which
`a_host_that_missed_the_whole_rotation_takes_no_dropped_token_before_it_has_dialled` shows. One that reaches nobody [hears nothing](../limit-unheard-revocations.md).
