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
