# An old disk and two power cuts turned a commit into an abort

**Found by** a model that reviewed the changed tests, by reading.

**How it showed.** A move committed. The ledger came back on a disk from before the clearance, and both hosts lost power, and with it
the guest and their marks. The move closed as `lost`, which was true, and as `aborted`, which was not.

**Cause.** `Decision::close` took a record without a clearance for one that was never cleared. That holds only in the incarnation that recorded it.

**Fix.** It now asks for that incarnation. That alone would leave every move without an outcome after a plain power cut of all three machines,
since a ledger cannot tell a good disk from an old one. So a source notes on its own disk that a copy has yet to ask for clearance, and takes
that back before the final pause. A source that comes back with the note gives the abort.

**Test.** `a_move_that_an_old_disk_shows_uncleared_gets_no_outcome_once_both_hosts_lost_their_marks` on the rules, and
`a_move_that_committed_is_not_called_aborted_by_an_old_disk_after_a_power_cut` in the simulator.

**Cost.** A copy of over 0.2 s writes the notes twice more, and waits for the second write while the guest runs: 0.1 s and a flush, and at most 1 s.
A power cut of all three in a copy's first 0.3 s leaves no outcome. A sick disk must not pin a guest, so the move goes on after that second,
and the old note can then still give a false abort after the other three faults.

## The destination's notes as a second witness

A script showed that false abort: `an_old_ledger_calls_no_commit_aborted_if_the_sources_disk_has_failed_during_the_copy`.

| Weighed | Trouble |
| --- | --- |
| Drop the note | One power cut of a whole site would leave every move without an outcome. |
| Abort a move whose note cannot be taken back | One flush of over a second would cost the whole copy. |
| **Believe the note only once the destination has answered, and its notes do not show the guest** | Chosen. It needs no new write on a host. |

The outcome is otherwise left empty. So it now waits for a silent destination, and stays empty for a retired one, if the source has also lost power and the ledger has restarted.

## No clearance while the note stands alone

The move still read `aborted` if the destination's disk had missed the guest as well. A source whose disk has not taken the note back within a second now asks the destination to store that instead.
It asks for clearance once either has. If neither does in 10 s, the move aborts, and its retry makes no note on a disk that lags.

**Test.** `no_abort_hides_a_commit_that_all_three_disks_have_missed`, and the one after it.

**Cost.** That abort, which with a destination of 0.5.0 or earlier takes only the source's disk.

**Left.** Disks that lose what they had stored. If all three go back to the time of the copy, no byte differs from a run that aborted.
