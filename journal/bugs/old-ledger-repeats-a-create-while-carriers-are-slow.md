# After an old ledger disk, a repeated create acted while its name's carriers were slow

**Found by** a model, by reading the code. It was shown in the simulator, and not on real processes.

**How it showed.** The ledger came back on a disk from before a create, and the guest's host was down. The hosts that carried its name took
over a second to answer, and the repeat made a second guest.

**Cause.** A ledger that had records of all silent hosts trusted itself unless a carrier objected, and took no answer for no objection.

**Fix.** It does so only if every carrier that it asked has answered. Otherwise one that answers must know the name's sector.

**Test.** `a_repeated_create_waits_for_the_carriers_of_its_name_after_an_old_ledger_disk` in the simulator.

**Cost.** While a host is awaited, a create gets a retryable `unreachable` if one carrier does not answer and no other knows.
