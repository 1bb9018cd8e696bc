# A lost ledger took a retired host back

**Found by** the tester of histories.

**How it showed.** Of two hosts one was retired. The ledger was lost while the other was down. The retired host took a guest,
which was `lost` once the other returned.

**Cause.** A retirement lived only in the ledger and on other hosts.

**Fix.** Each controller keeps the entry of every host that was ever retired in `hosts.json`, beside its keys, and gives it to a
ledger that has a lower rank for that host.

**Test.** `a_retirement_outlives_the_ledger_while_the_hosts_that_carry_it_are_down`.

**Cost.** A controller looks over the hosts once a second. It does not start with a damaged `hosts.json`.
