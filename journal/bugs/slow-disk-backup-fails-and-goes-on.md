# A backup on a slow disk failed, and went on

**Found by** the tester of the operator's tools, a model.

**How it showed.** On a disk of 1 MB/s, `guest snapshot` said after 62 s that it could not reach a host that was up. The file
appeared later, and no job deleted it. A restore said the same after 31 s, and its guest then started.

**Cause.** The call's limit assumed 50 MiB/s.

**Fix.** From that limit on, the controller asks the host every 2 s whether it is still at work, and waits while it is, for up
to 55 minutes. Recoveries do the same. A longer limit alone would have made one lost message cost as much.

**Tests.** `backup_faults::a_snapshot_is_waited_for_while_its_host_writes_it`, and the simulator's
`captures::a_snapshot_whose_call_is_lost_is_not_waited_for_as_a_slow_one`. The restore was shown only by the tester's script.

**Cost.** A call whose message is lost also waits for the host's other snapshots.
