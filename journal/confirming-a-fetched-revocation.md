# Confirming a revocation that a host has fetched

**Problem.** A tester, a model, put a host behind a firewall that dropped calls to it. The host fetched a revocation and refused the token. Yet every
`token revoke` failed, and said that the host took it. Only the answer to a call counted.

| Option | Cost | Fails |
| --- | --- | --- |
| Change only the words | None | The command never succeeds |
| Count the digest that heartbeats already have | None | That list may be only in memory |
| Write each host's digest to the ledger | A write for each host and revocation | |
| **Add the stored list's digest to heartbeats, and ask the other controllers** | One number, and n - 1 calls after a round of calls that left a host out | For a host that only a controller without etcd hears |

Digests can only be compared, so a host that knows more than the ledger stays unconfirmed. So does one of 0.4.0. The refusal now says that it *may* take the token.
