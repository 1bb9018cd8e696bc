# An excuse hid what an old ledger disk had forgotten

**Found by** the tester of the latest fixes, a model.

**How it showed.** A host died, and the ledger came back on a disk from before its guest. The host was excused, and retired 8 s later. It did not show
`guests_unknown`, and `host recover` said "no lost guest" and succeeded.

**Cause.** Hosts drop the names that the ledger lacks once no host is awaited, and [only a retirement asked for them](host-recover-says-nothing-lost-after-the-reinstall.md).

**Fix.** An excuse asks too, and notes the answer in the host's mark, where it outlives the ledger. The host shows `guests_unknown` from then on. Its next
audit ends that, and a retirement takes it over.

**Test.** `an_excuse_before_the_retirement_does_not_hide_what_an_old_ledger_forgot` and `an_excused_host_that_has_answered_since_has_no_unknown_guests`,
in the simulator.

**Cost.** An excuse calls every host that is up, and waits up to 1 s for each 256. One new field in a host's mark.
