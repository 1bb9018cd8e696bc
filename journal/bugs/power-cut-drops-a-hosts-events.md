# A power cut dropped a host's last events

**Found by** a model that read the code that keeps them.

**How it showed.** A host lost power just after it had answered a start, a shutdown, a snapshot or a backup. The log had neither that event nor a gap.

**Cause.** No answer waited for the event to reach a controller or the host's disk.

**Fix.** The answer waits for whichever comes first. A gap after each power cut was the alternative, but it would nearly always be false.

**Test.** `a_start_is_logged_although_its_host_loses_power_at_once` and `a_snapshot_is_logged_although_its_host_loses_power_at_once`.

**Cost.** Those calls take one write of the ledger longer, or up to 100 ms and a sync while no controller answers. Pauses and resumes do not wait.

**Left.** The wait ends after 0.9 s, since the act is done and must be answered. So an event is still lost if the ledger, the host's disk and its power all fail at once.
