# Restarts after a site's power cut

**Problem.** If the ledger has restarted since a guest was last seen, any host may have it, and each try to restart it called every host. After a site's power cut that is true of all guests:
24 billion calls for 40,000 hosts and 600,000 guests, by arithmetic. Each try also walked all hosts twice, under the view's lock.

| Option | Cost | Trouble |
| --- | --- | --- |
| Trust [the roll call](fencing.md) | None | It shows only processes. A forgotten start may have left a saved copy, or newer stops, on any host. |
| Send each host the lost guests | One call a host | Its length is that of the list, so the product stays. |
| **Ask each host which guests it knows of** | One call a host, shared by all guests that were lost before it | A second function must read all that `traces` reads. |

A host that does not list a guest would have answered `traces` with nothing. That answer already held until the guest's record or the era changes, so no rule is new.
A guest with a pass is listed, since `traces` voids passes. A host of 0.5.1, or one that cannot read its disk, is asked about each guest as before. So are all hosts in a fleet of up to 16.

The view now has indexes of the hosts that are away, and of those with retired machines, in place of the two walks.

**Test.** `restarts_after_a_blackout_do_not_each_ask_every_host`. No large fleet was timed.

**Left.** One host that neither answers nor is fenced still holds up all those restarts, since it may run any of the guests. Only a weaker promise would change that. `host recover` still asks every host for each guest.
