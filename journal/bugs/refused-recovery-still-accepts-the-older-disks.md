# A refused recovery still accepted the older disks

**Found by** the tester of crossed features, a model, on 0.5.0.

**How it showed.** `guest recover --accept-older-disks` was refused for lack of room. Once the host with the latest disks was back, those were `outdated`,
and a plain recovery booted the older ones. Flushed writes were gone.

**Cause.** The acceptance, which other hosts act on and nothing undoes, came before the checks of room and rules.

**Fix.** The recovery first rehearses the very write that would place the guest. What can still fail afterwards, such as the host's hook or a race for the last room,
is answered `unreachable` with the words that the disks are accepted, in repeats too. Voiding the acceptance was no option, since other hosts may have removed their copies by then.

**Test.** `a_recovery_that_is_refused_accepts_no_older_disks`, on real VMs.

**Cost.** Such a recovery rehearses its write first. Not timed.
