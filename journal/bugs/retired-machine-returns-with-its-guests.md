# A retired machine got back in with its old guests

**Found by** the tester of leads.

**How it showed.** Given a new key after the ledger was lost, or after a spare had had the name, it was `up`, and its deleted
guest was listed beside the successor.

**Cause.** The retired boot was only in the ledger's record of the host, which a successor overwrote.

**Fix.** The signed mark keeps the boots that were retired under the name. Such a boot is refused while it has guests, and is
struck from the mark once it is seen without. Each refusal asks the host for its own entry, in case the ledger has forgotten
letting it in. If the ledger did not know the boot, the first machine must come without guests.

**Test.** `a_retired_machine_stays_out_with_its_guests_though_the_ledger_is_lost`.

**Cost.** An empty machine that returns without a reboot waits one more heartbeat. A controller of 0.3.0 drops the boots when it
writes the mark.

**A second cause.** With `--successor` the deleted guest was still listed again. The spare there shares the retired machine's
process table, so it adopted the old process, and an audit believed any host that ran a guest which the ledger had on no other.
An excused host could do the same. Now a guest with a grave stays deleted: the report becomes a dispute, so the host has the problem
`second_copy`; the process is paused, as is one from before a recovery; and `guest delete ID` ends it. It is not ended unasked,
since whoever deleted the guest believed it dead. The test is `afresh::a_deleted_guest_that_a_host_still_runs_is_stopped_and_stays_deleted`.
