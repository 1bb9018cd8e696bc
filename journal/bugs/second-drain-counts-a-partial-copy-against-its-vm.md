# A second drain counted a partial copy against its own VM

The tester of patch nights, a model, found this. It found no room where `migrate` worked.

**Cause.** A plan looked for partial copies only on hosts that its own drain had tried.

**Fix.** It looks at what the host reports.

**Test.** `a_partial_copy_from_an_earlier_drain_counts_for_its_vm`.

**Cost.** None known. It only removes a blocker.
