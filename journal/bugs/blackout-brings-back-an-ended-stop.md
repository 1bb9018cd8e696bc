# A site's power cut brought back stops that had ended

**Found by** a tester, a model, who cut the power of five hosts 3 s after a job's last resume.

**How it showed.** Beside the recovery's own hold, 2 to 4 of 4 guests had a hold of the job's that had ended several resumes earlier. Nobody was left to end it.

**Cause.** A copy that keeps changing is written once, marked as busy. That line kept the stops which the guest had just then. A recovery doubted the copy, and restored them all the same.

**Fix.** A busy copy is written again when a stop that its line lists has ended, and then without that stop or any later one. The list only shrinks, so a storm of any length costs at most one write for each stop in the mark.
A keeper that has missed the end may have the newest line. So a recovery in doubt restores only the stops that every busy line lists, and its own hold stands for the rest.

**Weighed.** Dropping all stops of a busy copy takes one line. But a backup job's pauses would then make a recovery forget a hold or a power-off that had stood for months.

**Test.** `a_power_cut_of_every_host_brings_back_the_stops_that_stand_and_none_that_has_ended`, which was seen to fail first.

**Cost.** Mostly one more write for each guest in a storm. A stop from the last 15 s comes back as the recovery's hold more often, and less often as itself.
