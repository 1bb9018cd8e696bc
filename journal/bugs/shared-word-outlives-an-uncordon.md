# A host's word that it was empty outlived its cordon

**Found by** the simulator, once it judged "safe to reboot" for hosts that had ever been uncordoned. It took 1 seed in 30,000.

**How it showed.** A host confirmed that it was empty, was uncordoned and got an inbound copy. The ledger then went back unnoticed,
all within 0.3 s, and the list called the host safe.

**Cause.** Answers [share a host's word](host-with-a-guest-is-safe-after-etcd-goes-back.md) for 0.5 s, unless the controller loses touch with the ledger. A
rollback that is quicker than 1 s is no such lapse.

**Fix.** A word is shared only if it was asked for after the controller last read the host's mark, which a rollback makes it do again.

**Test.** The simulator's `a_hosts_word_that_it_is_empty_is_not_shared_across_an_uncordon_that_the_ledger_loses`.

**Cost.** One more call to a safe host after each change of its mark.
