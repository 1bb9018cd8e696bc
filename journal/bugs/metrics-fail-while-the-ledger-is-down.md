# `/metrics` failed while the ledger was down

Found by the tester of clients, a model. With two of three machines dead, two scrapes of three got 503. A controller
that restarted in the outage served none.

**Cause.** One random host judged the token, and a controller without a view judged none.

**Fix.** Up to five hosts are asked at once, for 1 s. If none answers, the controller goes by the revocations that it
has heard of, those on its own disk included.

**Test.** `monitoring::metrics_are_served_whatever_else_is_down` among the cluster tests.

**Cost.** A controller that reaches neither the ledger nor those hosts serves `/metrics`, and nothing else, to a token
whose revocation it has not heard of. Metrics hold no names.
