# Dating local disks within a stay

A folder that is restored from a backup has the names and the note of a current one. Something outside it must know better, and a guest's generation changes only
when it moves or is recovered. So the note's entry for the guest counts ticks.

| Choice | Why |
| --- | --- |
| A tick is durable in the folder before anybody hears of it. | A current copy is then never behind, whatever fails. |
| A copy that is behind gets no tick. | It would catch up, and pass for current. |
| A stopped VM gets none, and the [end of its run](bugs/restored-folder-boots-as-current.md) is noted before it shows as stopped. | A copy of a stopped VM's folder stays current, however soon it is made. |
| The ledger has them from the host's facts, and keeps those that the host ceases to tell. | One write for each host and round, and none for each VM. It also covers a host whose data folder has gone back too. |
| It forgets them for a host that goes back to an earlier release. | That one drops them from the notes, and current disks would look old. |
| A round every 290 s | In a fleet of 1,000 hosts with local disks, that is about three writes a second. |
| A VM that [misses a round](bugs/skipped-round-lets-an-old-disk-boot.md) owes its tick, and [a move puts none off](bugs/run-in-an-aborted-move-counts-no-tick.md). | The five minutes are of its run, whatever else happens. |
| Neither [a start that fails](bugs/failed-start-outdates-a-folder.md) nor [a reboot of a stopped VM's host](bugs/idle-vms-backup-is-called-old.md) outdates a copy. | The VM has not run. |

The first tick also shows that the guest did start, which [tells a forgotten VM from a boot that failed](bugs/forgotten-vms-disks-read-orphaned.md).

**Cost.** A start, reboot or shutdown waits for one write of the note. The last two wait at most 3 s, as does the start of a stopped VM.
