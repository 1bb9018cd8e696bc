# A host named a snapshot that was never made

**Found by** the tester of the record, a model.

**How it showed.** A first try left no file, and the guest moved. Its new host answered the repeat with "another host served this request, as snapshot X; ask it". There was no X.

**Cause.** The guest knows only that a hold was taken there, and the refusal took that for a file.

**Fix.** It says that the other host may have left one, and to ask a controller, which finds the file or tries again.

**Test.** `a_host_does_not_claim_that_another_has_served_a_snapshot`, in the simulator.
