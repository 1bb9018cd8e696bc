# A create was logged without its caller

**Found by** the tester of patch nights, a model.

**How it showed.** With no fault, about one in a hundred concurrent creates had the actor `@unknown`.

**Cause.** An audit saw the guest before the create's call had recorded its start. The event took its caller from the task that wrote.
A twin: a guest that its host deleted before either had recorded the start got no event at all.

**Fix.** Whichever write ends a guest's start logs its create, with the caller that its claim has stored.

**Test.** `a_create_names_its_caller_although_an_audit_sees_the_guest_first` and
`a_guest_that_is_deleted_before_its_start_is_recorded_has_both_events`.

A [recovery](recovery-is-logged-without-its-caller.md) had the same fault.

**Cost.** A guest's record keeps its create's caller until it has started.
