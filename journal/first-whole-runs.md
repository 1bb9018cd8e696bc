# What the first whole runs of 0.3.0 found

Each part of 0.3.0 had passed its own tests, on a machine so busy that the whole suite, the whole fault table and long audits
could not run. This is what they found once they could.

## Faults

| Found by | Fault | Choice |
| --- | --- | --- |
| A placement test, once in 11 runs | After a lost ledger, a host's acknowledged settings were gone. Its drain had come back first, and wrote a cordon into an empty mark, whose new stamp outranked the real one. Other owners' cordons could go the same way. | A drain writes no cordon while the ledger gathers. It still counts as one. |
| Failing each system call | A failed write to the runtime's eventfd panicked one worker, and the host daemon then neither served nor ended. | A panic ends a host daemon. Controllers still catch theirs, since a client's request could otherwise end them. |
| The table on etcd, 5 cases | The first move to a host that had lost power aborted, on a connection from before the reboot. | The question for the host's boot has no effect, so it is asked again if it fails at once. No case failed so afterwards. |
| The audit | A wiped host took revoked tokens for 3 to 7 s after it had heard a controller. | It gets the revocations before its own entry. Refusing all tokens until then would also stop pauses while no controller is up. |
| The audit | A retryable refusal of `join` had already spent the invitation. | What a repeat can cure is checked first. |
| Seeds 2068710 and 2082866 | A recovery whose outcome was unknown kept its room for ever. | An audit frees it after 16 s, if the host has no process of the guest. A recovery that takes half as long to begin gives up. |
| Seed 2035211 | A host never heard of a revocation, because it had been retired while it lived: its heartbeats arrived, and a flaky ledger had not yet recorded it as up. | A controller that hears a host does not retire it. |
| Seeds 3821 and 5498, after that | The mend for wiped hosts rested on the order of two calls. A controller that did not know of the wipe sent a cordon alone, and the host took that for a whole record. | Every exchange carries the digest of the sender's revocations, and the host itself doubts a first entry that comes without them. Sending all 10,000 with each entry would cost megabytes a cordon. Doubting every new host would refuse calls in a new cluster's first second. |
| Rollout seed 107968 | A host was handed out twice. It had lost its disk, and a ledger on an old one found it empty, which gave its old mark a new stamp. | Nobody is newly found safe while a ledger gathers and some host has yet to answer. |
| Seed 124913 | A host was told to drop a revocation, which the ledger had lost again in the middle of an exchange. | Only forged ones are dropped. |
| Seeds 126799 and 6038027, rollout seed 6009766 | A safe host got a guest, or was handed out twice. A ledger that had forgotten the host's mark wrote to an older one, whose new stamp outranked it: by an uncordon after an unnoticed rollback, or by a drain after a partition had used up the gathering. | A mark names its last 32 ancestors. The host refuses one that forks from its own, and the controller merges the two. Asking the host before each write would not cover one that is silent. |
| Rollout seed 3011108 | A living guest was called lost. A rebuilt attempt had put it on a host that the ledger had already seen complete, and it had moved on. | A place that rests on an earlier incarnation's attempt is no sighting. |
| Rollout seed 3003436 | Two of a group shared a host, whose frozen process had not yet told an empty ledger which guest it was. | The group waits. |
| Seed 4047626 | A repeated create started a second guest. One controller's list of names had crossed another's create and erased that name, and the ledger was then lost. | A list says which one it replaces, and is merged with any other. |
| Seed 4087185 | A repeated create started a second guest. The first try reached its host after that had answered the empty ledger, and the next audits were delayed. | A create names its ledger, and a host that another has audited since refuses it. The controller sends it again if its claim is still there. A gathering that waited for every digest to agree would let one host hold up all changes. |
| Seed 6031988 | A new guest got `not_found`. A controller that had read the ledger again woke everybody who waited for a revision, even a later one than it had read. | Those go on waiting. Only that seed has shown it, so it has no test. |

A seed stops reaching its fault as soon as the code changes, so passing again proves nothing. The first three were replayed on commit
91e782d. Each fault but the last now has a script or a test of the controller, and all but the last five a planted bug that puts it back.

## Tests that were wrong

- With the other cluster tests and other jobs, at a load of 800, most table tests failed in moves that met no fault. Alone they passed.
  They are now a program of their own, with the same limits. That says nothing for the engine at such a load.
- The audit blamed a drain for listing a deleted guest as lost, in 2 of 4 runs. Both the ledger's and the host's record of the deletion were gone, which
  [the guarantees](../docs/guarantees.md#deletion) allow, and the audit's other rules did. A reviewer found the shared excuse too wide, so it is now narrower.
- Rollout seed 6004385 was blamed for listing a host with a guest as safe. The list took 1 s, in which the host was given back and got the guest. For a host that was
  given back, the judge now counts the guests that ran there throughout the call.
- The page's check expected a blocker that the planner now removes by moving other guests. Those are pinned.
- The history checker excused `landed: lost` after any delete, and a missing outcome after faults at any time in the run. Each excuse now needs
  its faults at the times that the guarantees name. A first try took a migration's start from `elapsed_s`, and blamed 4 seeds of 8,000 wrongly:
  a controller that starts later does not know a migration's age.
- The idle guest's test counted its resident size, of which three quarters is the program's page cache. The kernel maps whole folios around
  each page that is used, so the same bytes gave 5.4 MiB as linked and 8.2 MiB after `cp`. `MADV_RANDOM` changes nothing, and unmapping after every call would
  slow pauses. The test now holds the guest's proportional size to the same 5 MiB, and its own pages, which are 1.4 MiB, to 2 MiB.

What these runs left open is in [a sick control plane](sick-control-plane.md).

## Left open

- Seed 5024839 lists a host with a guest as safe, on bebf6c4. The ledger went back unnoticed to a cordon that had been ended since, and the list came 0.3 s later,
  before the host's audit. Every answer would have to ask each safe host.
- A repeated create can act twice if its first controller stalls across a lost ledger, and then reaches a host that the new one has not heard from.
  No seed has shown it. Every create would have to wait for that host, or a claim lapse on the host's clock.
- Eight of seeds 6,000,000 to 6,099,999 fail on bebf6c4, and one of them is mended. None runs a guest twice. Those not called a mistake were only glanced at:

  | Seeds | What happens |
  | --- | --- |
  | 6013149, 6066362 | Mended. A living guest was called lost: an audit had passed over its newer record, and its host still counted as having answered. |
  | 6087806 | The judge's mistake. A wiped host had its list again 19 ms before the revocation, whose message to it was lost. Like any host, it [takes the token until its next heartbeat](../docs/api.md#tokens). The judge saw only its disk, which was still blank. |
  | 6004747 | Open. A source died sealed, and its destination ran and then lost power. The move read `aborted` and landed `lost`, as [the handoff](../docs/handoff.md#the-outcome-and-where-the-guest-landed) says. The judge saw only the outcome before the record was trimmed, and took it to mean the source. But this source had heard ready, and could have marked `given` for its dead process, which gives `committed`. One that has not heard it cannot tell. |
  | 6008004, and 5003133 | The judge's mistake. The ledger recorded the move as committed, and trimmed it after the simulator's 60 s. Nobody listed migrations for over 80 s. |
  | 6056896 | The judge's mistake. The history records a write-off as a death from its start. This host was only cut off for 3 s, ran the guest, and then said so. |

- A move that never began gets no outcome if its guest is gone and the ledger and both daemons have restarted. An id for the folder of marks would tell
  a daemon that it has lost none.
- A controller that ran for 20 ms in every 270 had not stepped aside after 11 s in three trials of four. Its timings probably leave out how late it woke.
- The audit's rule "one copy executes" failed once, on a loaded machine. [The rule was wrong](bugs/audit-takes-wake-ups-for-execution.md).
- With three of its labs at once, at a load of 144, `check-adjacent` had six moves miss their blackout limit. The cause was not traced.

## Rollouts and racks

Five fresh seeds each, in a release build on an 8-core machine. None had an abort or a broken promise.

| Scenario | Ratio | Moves a guest |
| --- | --- | --- |
| `rollout` | 1.14 to 1.17 | 1.00 |
| `rollout-full` | 1.19 to 1.25 | 1.11 |
| `racks` | 1.17 to 1.23 | 1.00 |

On 32 cores, `racks` had given at most 1.095 on its own seed. Whether the cores or the seeds make that difference is not known.
