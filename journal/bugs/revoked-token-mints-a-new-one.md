# An empty ledger took a revoked token

**Found by** the tester of leads.

**How it showed.** A revoked admin token made a new one, on a controller that had joined an empty etcd, or was rebuilt from its
keys while the hosts were down.

**Cause.** An empty ledger that no host has answered judged by an empty list, and `add controller` did not copy the controller's
own.

**Fix.** Such a ledger takes only tokens that it has issued itself. A new cluster needs two more kinds: those of `init` and `token
sign`, and invitations made while there is no host. They carry the claim `founding`, and are taken only by a controller whose
`hosts.json` says that it has never had a host. `add controller` copies that file and `revoked`, and a failed write of either is
tried again.

**Test.** `a_controller_that_is_rebuilt_from_its_keys_takes_no_token_until_a_host_answers`.

**Cost.** After a lost ledger, controllers serve only `/metrics` until one host answers. A cluster of 0.3.0 that no host has
joined needs a token from `token sign`.

**What no design closes.** A backup from before the first host joined, with an empty ledger and no host up, is bit for bit a new
cluster. It takes a revoked founding token. A ledger on an old disk whose hosts are all down takes tokens too, since somebody must
be able to retire them. It makes no new token then, because no host can store it.
