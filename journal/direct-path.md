# A client goes to the host when no controller answers

Hosts always served their guests' commands, but a client did not know where to send them. A controller now names the host in each reply about a
living guest. A header serves every route, refusals included, and old clients skip it.

| When to go there | Trouble |
| --- | --- |
| Always | Nobody checks that the host has not been retired. `storm.direct` does it, to measure. |
| After every controller has failed | Three that are frozen use up 1.2 s of a command's 1.45. |
| After any refusal | A controller may refuse just because the host is retired. |
| Once the controllers have failed, are shunned or have used half of the time | Chosen. |

One controller is always asked first, for 100 ms if it is shunned, so a client notices that they are back. A reply that names no host makes the
client forget it. A host's `not_here` counts as `unreachable`, since one host cannot say that a guest does not exist. Withdrawals take the same way.

What is left: a client that is cut off together with a host cannot learn that the host was retired, and goes on commanding its copies.

Only the chosen rule and the first were built. `cluster/direct.rs` tests the former.
