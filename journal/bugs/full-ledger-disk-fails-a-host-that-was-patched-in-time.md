# A ledger's full disk failed a host that was patched in time

The second tester of patch nights, a model, found this. The script succeeded in 0.1 s, but the disk was full until after the patch's timeout.

**Cause.** Runners got time to report after [a stale view](ledger-outage-fails-a-host-that-was-patched-in-time.md), but a full ledger's view is current.

**Fix.** A failed write gives them the same 10 s.

**Test.** `a_patch_is_late_only_once_the_ledger_has_taken_writes_for_a_while`.

**Cost.** A dead runner's host is not failed while writes keep failing.
