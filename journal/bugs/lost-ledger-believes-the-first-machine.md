# A lost ledger believed the first machine that reported

**Found by** the helper who listed the known bugs, a model, by reading the code.

**How it showed.** The ledger lost its disk while a host was silent, and a second machine with a key for that name reported. It got the
name, which could then be called safe to reboot while the first still ran guests.

**Cause.** A machine's marks were only in the ledger.

**Fix.** They are an entry of the signed record, with those of any second machine, on the same carriers as the host's mark. A ledger without
a record of the host judges a machine by that entry. If the entry comes back after another machine was believed, an empty one loses the
name, and one with guests gets the forgotten machine as a rival, so the host is not called safe.

Entries are ordered by a count, since by the clock the mistaken ledger would win. Two with the same count are merged. One from before a
retirement ended is void, and a machine that is refused is asked for a later entry.

That left the name to a second machine while every carrier was silent, as an independent check of the test showed. So each controller
also keeps the entries of 1,024 names in `hosts.json`, and gives one back before a machine gets that name.

**Weighed.** Putting the marks into the host's mark would make each reboot a write that can fork from a cordon. Holding back every blank
machine until gathering has ended would not help against a late carrier, and a new cluster has no others.

**Test.** `machines::a_lost_ledger_gives_a_silent_hosts_name_to_no_other_machine` with no carrier, the test after it with a prompt and a late
one, and the controller's `holders`.

**Cost.** One more entry for each host, rewritten at each reboot, as is `hosts.json`. After a lost ledger, a reinstalled machine whose host was not drained
needs a retirement, as after a restart. A controller of 0.3.0 skips the entry, and so compares records with its hosts at each heartbeat, at
most 400 a second.
