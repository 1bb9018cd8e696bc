# Dropping programs before 0.5.1

## The problem

0.5.1 worked beside nodes of 0.4.0 and 0.5.0, and ran guests that 0.2 had started. Every fix had to reckon with each of them, and several
open bugs existed only in such a mix. All 13 entries of `Ability` held for 0.5.1, so none of their branches served it.

## What went

The deletion took out 2,026 lines, about 500 of them tests, and added 349, of which 126 refuse old guests and test that.

- The daemon's side of the guests' protocol 1, and its stand-ins for what supervisors of 0.2 and 0.3 left undone.
- The branches on abilities, and the reading of old hosts' error messages.
- The wait for controllers of 0.4.0 that are down, with its questions to the hosts. See [the format's gate](format-gate.md) for what that was.

## What stays

- All that opens stored data: version 1 of snapshots and saved guests, defaults, and ledgers of formats 1 to 3.
- Every field that 0.5.1 reads, and `Ability` itself.
- What a destination does for an old guest that a host of 0.5.1 sends it. That source relies on it, and it is how such a guest leaves.
- Doubt about the stops of a guest that was lost on a host of 0.4.0, since that is in the ledger.

## Meeting something older

| What | Options | Chosen |
| --- | --- | --- |
| A guest | Start, and leave it unknown: the upgrade seems to succeed, and nothing can move the guest. Or refuse to start. | The daemon asks its guests for their builds before it stores anything, and exits with their names. The package looks first, while the old daemon still runs. |
| A frozen guest | Wait for it, and keep the host down. Or go on. | The daemon waits 2 s. One that proves old later gets no more calls, and is unknown. |
| A host | Refusing its heartbeats is not enough, since audits would keep it up. | It is not audited either. So it is silent, with the problem `too_old`, and none of its guests is called lost. |
| A controller | Only a new format shuts one out, and that would shut out 0.5.1 too. | A new controller exits if an older one writes in its first 5 s. Later it only logs, or one stray controller would end all others. |
| A ledger's disk | Refuse all below format 3, and lose stored data. Or refuse none. | Only [a disk of 0.3 in a cluster that has been upgraded](bugs/disk-of-0.3-returns-after-the-upgrade.md) is refused. |

## Tests

`guests_from_before_0_5_1_are_named_and_no_others` in the supervisor, `a_controller_gives_way_only_to_an_older_one_that_was_running_first` in the
controller, and `packaging/check-upgrade` with real programs of 0.2.1, 0.4.0, 0.5.0 and 0.5.1.
