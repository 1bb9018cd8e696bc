# An old controller that was down passed the gate for new features

**Who found it.** A tester, a model, in a cluster of 0.5.1 and 0.6.0.

**How it showed.** The old controller was down or frozen for 6 s. A rollout with a veto was taken meanwhile, and the old controller
then patched every vetoed host. It also erased a guest's notice when it rewrote the guest's rules.

**Cause.** Features were refused only while an old controller was listed, and a silent one leaves the list after 2.5 s. Nothing kept it out afterwards.

**Fix.** 0.5.1 no longer runs beside this release, so those gates are gone. For 0.6.0, the moment at which no older controller is listed now
raises the ledger to format 4, and the sign in etcd to version 3. Every request to etcd is conditional on that sign, so it also stops a controller
that was only frozen, which a format in a record would not: that is read only as the ledger is loaded.

**Cost.** A controller of 0.6.0 that is down for 3 s, while the others are new, serves again only once it is upgraded.

**Tests.** `a_controller_of_0_6_0_is_shut_out_once_it_has_been_down`, and `a_controller_gives_way_to_one_of_0_5_1_but_not_of_0_6_0`.
