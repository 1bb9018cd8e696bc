# A move that aborted in an outage was logged without its reason

**Found by** both newcomers who tried release 0.5, who were models.

**How it showed.** The event said at most that a host had ended the move, or that the ledger had restarted.

**Cause.** Only the daemon that ended the move knew why. And a restarted ledger that found the move ended gave its own restart as the
reason, whatever the hosts had just said.

**Fix.** A finished part keeps its reason beside its mark, and that ledger takes the hosts' reason.

**Test.** `an_abort_keeps_its_reason_although_both_daemons_restart_in_the_outage`.

**Left.** The event has the reason of whichever host is heard first. A reboot of both hosts loses both reasons.

**Cost.** Each host of an aborted move writes its label once more, in memory.
