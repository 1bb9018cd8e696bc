# A second restore stopped etcd for good

Partly fixed. Found by the tester of the operator's tools, a model. All three members were copied (A). One lost its disk and
rejoined, and two were copied again (B). All were restored from A, and the same one rejoined once more. Then the two were
restored from B while the third ran. One of them panicked at each start with "failed to update; member unknown", and nothing served.

**Cause.** B and the third member's disk are two branches from A, in which terms and indexes repeat. A member that the others need
started from its disk unchecked. By our reading, Raft then took the third's log for a continuation of its own, and applied entries about a
member that it never had. With that disk spoiled, no two disks agree, so standing aside afterwards cannot help.

**Fix.** Before such a start, the supervisor reads the marks of each member that is up, without a majority. A store that has reached
the revision in `served-as` with other marks is of another branch. If the member would have a majority only with such stores, it says
"turned away" in place of starting. The [existing rule](two-old-disks-stop-etcd-for-good.md) then stops the third until the two serve.
The new rule only delays a start, by about 30 s at most, and gives up no disk.

| The tester's staging, etcd 3.4.23 | Ledger stays down |
| --- | --- |
| Before | 4 of 10 |
| After | 0 of 12 |
| After, with the third restarted just before the two start | 5 of 8 |

**Still open.** The branch goes unseen if the third has not served since its own start, since etcd then answers no client, or if its
revision is below the note's. The wait also ends if the restored members start more than 30 s apart, or the third runs 0.3.0.
The order of restoring in `docs/deployment.md` mended all 5 failures above. An empty ledger mended 2 of 2 others.

Considered, and not built:

| Option | Why not |
| --- | --- |
| Wait without a limit | One member of another branch whose supervisor hangs, or is of 0.3.0, would stop a good majority for good. |
| Wait for any store that has not passed the note | A follower that merely lags would delay a good majority. |
| Wait for any member that cannot be asked | That is every member after a power cut. |
| Have supervisors exchange their marks before any etcd starts | It would close the gap, but needs a port and a protocol of their own, in the path of every start. |

**Tests.** In `engine/etcd`, `returns::a_member_makes_way_for_two_whose_disks_are_from_another_branch` and
`a_member_of_another_branch_that_never_makes_way_only_delays_the_others`.
`a_member_that_has_restarted_makes_way_for_two_whose_disks_are_from_another_branch` is expected to fail. They check who runs beside whom,
since the splice itself depends on the terms.

**Cost.** One read for each member that is up, at a start without a majority. Beside a member of another branch, a majority starts about 4 s later,
or 30 s if that one does not make way.
