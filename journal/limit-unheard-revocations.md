# Limit: a node cannot obey a revocation that has not reached it

A node that hears nobody sees the same in two worlds: all others are down, or they are up and have revoked a token. It
must act alike in both. So whatever must work in an outage also works there for a revoked token. What remains is to
[choose what that is](bugs/cut-off-host-takes-a-revoked-token.md), and to have `token revoke` fail and name the hosts.
A host that can reach any controller which knows [fetches the revocation](who-judges-a-token.md), and one that reaches none asks its neighbours.

- **`/metrics`.** Monitoring matters most in an outage. A controller that reaches neither the
  ledger nor a host refuses the tokens that its own disk lists, and serves the rest.
- **A backup from before the first host joined.** A controller that starts from it, on an empty ledger, is bit for bit a
  new cluster's. That one must take the token from `init`, or no host could be invited. The first host to answer brings
  the revocation back. A later backup knows that there were hosts, and waits for one.
- **A stolen `controller/` folder** is the root of trust. Whatever could revoke it, the thief could sign too.
- **A client** hears of no revocation, since it has only the authority and an address. To ask first, it would have to trust
  another server in the same way, and could not reach a host in an outage.
