# An unnoticed rollback called a living guest lost

etcd lost a move unnoticed. The guest's former host had been reinstalled, and its new host was silent. The guest read `lost`.

**Cause.** A ledger waits for silent hosts only in a new incarnation. To this one, the run looked like an ordinary election, a guest that died
with its host, and an unrelated host that was silent.

| Option | |
| --- | --- |
| Call no guest lost while any host is silent | Built first. The former host's audit comes before the other is recorded as silent, and a plain death was no longer `lost`. |
| Treat each election as a new incarnation | Every reboot of etcd's leader would call off all moves. |
| **Doubt only a loss that no host reports, after an election, and end the doubt by a roll call** | The roll call needs an answer from each host, so it does not race with the record of a silence. |

**Tests.** `a_ledger_that_goes_back_unnoticed_calls_no_guest_lost_whose_former_host_was_reinstalled`, and the script after it.

**Cost.** Once etcd has had an election, the guests of a retired or reinstalled host are `unconfirmed` while another host is silent. A fleet with fencing
or restarts calls the roll at each election, and so rarely has that doubt.

**Twin.** A host that lost power within about 0.1 s of a move reported the guest as dead, and was believed. It now says which deaths only an earlier daemon's notes show, and the roll call covers those too.
Storing each move before its clearance was weighed, but a sick data folder would then pin its guests. The tests are `a_guest_is_not_lost_whose_move_neither_etcd_nor_its_sources_disk_has_kept` and the one after it.
So after an election, the guests of a host that has rebooted are `unconfirmed` while another host is silent.
