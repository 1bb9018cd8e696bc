# An unnoticed rollback called a living guest lost

etcd lost a move unnoticed. The guest's former host had been reinstalled, and its new host was silent. The guest read `lost`.

**Cause.** A ledger waits for silent hosts only in a new incarnation. To this one, the run looked like an ordinary election, a guest that died
with its host, and an unrelated host that was silent.

| Option | |
| --- | --- |
| Call no guest lost while any host is silent | Built first. The former host's audit comes before the other is recorded as silent, and a plain death was no longer `lost`. |
| Treat each election as a new incarnation | Every reboot of etcd's leader would call off all moves. |
| **Doubt only a loss that no host reports, after an election, and end the doubt by a roll call** | The roll call needs an answer from each host, so it does not race with the record of a silence. |

**Tests.** `nor_if_the_host_that_it_left_has_been_reinstalled`, and the script after it.

**Cost.** Once etcd has had an election, the guests of a retired or reinstalled host are `unconfirmed` while another host is silent. A fleet with fencing
or restarts calls the roll at each election, and so rarely has that doubt.

**Left.** A host that loses power within about 0.1 s of a move can report the guest as dead, and is believed.
`a_guest_is_not_lost_whose_move_neither_etcd_nor_its_sources_disk_has_kept` is expected to fail. Two fixes are possible, and neither was tried. The roll call could also cover
deaths that a host reports after a reboot, which would leave those guests `unconfirmed` while any other host is silent. Or each source could store its move before it asks for clearance.
