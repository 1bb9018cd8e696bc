# A second restore stopped etcd for good

Found by the tester of the operator's tools, a model. All three members were copied (A). One lost its disk and
rejoined, and two were copied again (B). All were restored from A, and the same one rejoined once more. Then the two were
restored from B while the third ran. One of them panicked at each start with "failed to update; member unknown", and nothing served.

**Cause.** B and the third member's disk are two branches from A, in which terms and indexes repeat. A member that the others need
started from its disk unchecked. By our reading, Raft then took the third's log for a continuation of its own, and applied entries about a
member that it never had. With that disk spoiled, no two disks agree, so standing aside afterwards cannot help.

**First fix.** Before such a start, the supervisor reads the marks of each member that is up, without a majority. A store that has reached
the revision in `served-as` with other marks is of another branch. If the member would have a majority only with such stores, it says
"turned away" in place of starting. The [existing rule](two-old-disks-stop-etcd-for-good.md) then stops the third until the two serve.
The new rule only delays a start, by about 30 s at most, and gives up no disk.

| The tester's staging, etcd 3.4.23 | Ledger stays down |
| --- | --- |
| Before | 4 of 10 |
| After | 0 of 12 |
| After, with the third restarted just before the two start | 5 of 8 |

That missed a third member that had not served since its own start, since etcd then answers no client, or whose revision was below the note's.
The wait also ended if the restored members started more than 30 s apart.

**Fix.** [The supervisors compare their notes themselves](../etcd-branches.md), in both directions, and a member without a majority of its own branch waits without a limit.
A member of an earlier release, or one whose supervisor hangs, still needs the order in `docs/etcd.md`.

**Tests.** In `returns`, `a_member_makes_way_for_two_whose_disks_are_from_another_branch`, `a_member_that_has_restarted_makes_way_for_two_whose_disks_are_from_another_branch`
and `members_of_two_branches_that_start_together_keep_the_disks_of_the_majority`. The first two check who runs beside whom, since the splice itself depends on the terms.

**Cost.** [A slightly later start without a majority](../etcd-branches.md#cost).
