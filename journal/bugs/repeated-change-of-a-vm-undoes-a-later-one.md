# A repeated change of a VM undid a later one

**Found by** the tester of clients, a model.

**How it showed.** A controller died while a host changed a VM. After a later change, a repeat of the first acted again.

**Cause.** The request's id was recorded only after the host's answer, and not by the audit that found the edition.

**Fix.** The pending change carries the new rules and the request's id. Whoever notes the edition, be it the call or an audit, writes them
in the same transaction. Other changes of that VM's rules wait meanwhile.

**Test.** `a_change_whose_controller_died_is_not_made_again_by_its_repeat`.

**Cost.** That wait. A pending change has a new field in the ledger, `rules`.
