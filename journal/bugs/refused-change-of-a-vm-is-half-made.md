# A refused change of a VM was half made

**Found by** the tester of a record with VMs, a model.

**How it showed.** One request changed a stopped VM's memory and pinned it, and a drain began meanwhile. It was refused, yet the memory had
changed.

**Cause.** The rules were checked again, and written, only after the host had changed the VM.

**Fix.** The pending change carries the new rules and the request's id. Whoever notes the edition, be it the call or an audit, writes them
in the same transaction. Other changes of that VM's rules wait meanwhile.

**Test.** `a_move_that_begins_during_a_change_does_not_leave_it_half_made`.

**Cost.** That wait. A pending change has a new field in the ledger, `rules`.
