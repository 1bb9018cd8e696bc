# `host recover --powered-off` found nothing lost on a host that died with the ledger

**Found by** the tester of the operator's tools, a model.

**How it showed.** The command was refused, and advised `--powered-off`. With that, or after `host excuse`, it said "no lost guest" and succeeded.

**Cause.** Only a retired host showed `guests_unknown`, and the empty list of a silent host was taken for proof.

**Fix.** Any host of which the ledger has no record shows it, unless it was drained. A silent host with no lost guest is refused even if its list is empty.

**Test.** `recovering_a_host_that_died_with_the_ledger_fails_before_its_retirement_too`.

**Cost.** `host recover` of a silent, empty host fails until that is back or retired.
