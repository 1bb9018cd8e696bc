# A recovery was logged without its caller

**Found by** a model that looked for twins of [the create's fault](create-is-logged-without-its-caller.md).

**How it showed.** The controller died as the guest came back, and an audit recorded that. The event's actor was `@unknown`. If the guest had a pass, it was even logged as a restart.

**Cause.** Only the call knew who had asked.

**Fix.** The write that keeps the guest's room also stores the caller, and the event is made from that.

**Test.** `a_recovery_names_its_caller_although_an_audit_records_it`.

**Cost.** None known.
