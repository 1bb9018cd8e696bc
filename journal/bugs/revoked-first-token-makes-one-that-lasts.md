# A revoked first token made one that lasted

**Found by** a tester, which is a model.

**How it showed.** A controller was rebuilt from a backup from before its first host, while the hosts were off. The revoked token of `init` made an administrator's token, which still worked when they were back.

**Cause.** Such a controller [cannot be told from a new cluster's](../limit-unheard-revocations.md), and nothing tied a token to its maker.

| Option | Trouble |
| --- | --- |
| Make no token until a host has answered | The thief invites a host of their own. |
| End every token with its maker | Operators make their own token with the first, and then revoke that. |
| The same, but only if hosts bring the revocation back | The thief revokes the maker first, and every lost ledger would end good tokens. |
| **End what it made after its first revocation** | It needs the controllers' clocks. |

**Fix.** A token or invitation names the token of `init` or `token sign` from which it descends, and when that made its first link. Revoking such a token also puts a mark with the time
into the list of revocations. Every node refuses a descent from that time on. Copies of the list merge, so the earliest mark counts.
The mark is later than every descent in the book, so no clock ends a token that was made in time.

**Test.** `what_a_revoked_first_token_makes_after_a_rebuild_ends_when_the_hosts_are_back`.

**Cost.** One more entry for each revoked id that has no record. A revocation by an earlier release has no mark until it is repeated, and a node of 0.6.0 obeys none.

**Left.** What the token has done meanwhile stands, such as a host that has joined. A rebuilt controller whose clock is behind the revocation makes tokens that last.
