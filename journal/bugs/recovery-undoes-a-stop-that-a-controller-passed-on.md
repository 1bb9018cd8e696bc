# A recovery undid a stop that a controller had passed on

**Found by** a model that read the known limits again. The journal had said that no survivor knows of such a stop.

**How it showed.** A host missed its neighbours, so a suspend through a controller said `durable: false`. The host died, and the recovered guest ran.

**Cause.** The controller saw that answer, and kept nothing of it.

**Fix.** It stores a reminder with the stop's stamp, and the answer waits up to 0.2 s for that. A recovery holds the guest if the copies lack that stamp, and no stored end names it.
The reminder is the withdrawal of a delivery that was never made, so it needs no new kind of record. It is repeated until the host has copied its stops, or the guest has been recovered.
A node of 0.5.1 confirms it at once, and so behaves as it did.

| Weighed | Trouble |
| --- | --- |
| Storing the stop itself | A controller of 0.5.1 would send it to the recovered guest, which would have run meanwhile. |
| A field in the guest's record | Moves and audits write that record anew. |
| Erasing the reminder at the stop's end | The end may go through another controller. |

**Tests.** `a_guest_comes_back_held_if_only_a_controller_knows_of_its_stop` and `a_controller_forgets_an_uncopied_stop_once_other_hosts_have_it` were seen to fail first.
`a_stop_that_was_ended_before_it_could_be_copied_holds_no_recovered_guest` guards the other side.

**Limit.** With 256 withdrawals waiting for one guest, no reminder is added, since the ends of older stops need the room. A stop that was ended at the host itself, or by a reboot, leaves a needless hold.

**Cost.** One more call for each stop that is not durable, as all are in a cluster of one host. Two writes to the ledger if that call takes over 50 ms.
