# A power cut of the whole site gives a hold its whole ttl again

**Found by** a tester of clients' records, a model. It was never released.

**How it showed.** All hosts lost power late in a hold with a ttl. The guest restarted, and was held for the whole ttl once more.

**Cause.** A keeper counted a copy's age only in memory, so one that it read from its disk was as new.

**Fix.** Each line of `stops.json` says how old its copies are, and how long after the last line it was written. While a copied hold runs, a keeper adds a short line every second.

**Weighed.** The wall clock would count the outage too. But it is least reliable just after a power cut, and one that is ahead would end a hold early.

**Test.** `a_power_cut_of_the_whole_site_gives_a_hold_only_the_time_that_it_had_left`.

**Cost.** One sync a second on a host that keeps a hold which is over a second old. The time for which all keepers were off does not count towards a ttl.
