# Open: what plans still miss

**Found by** the models that wrote the planner. Each case costs time: the drain is blocked, and names the guest.

| Case | Why it stays | Test that is expected to fail |
| --- | --- | --- |
| Beyond eight hosts, a plan that moves a guest aside for one that is no larger | Placement is bin packing, so any bounded search misses some plans. Only smaller guests are moved aside, which is what ends the recursion. | `a_larger_fleet_is_searched_for_a_plan` |
| A plan that makes room on a local disk | A source removes its files only after the move, so a later step would have to wait for its host's report. | `a_vm_is_moved_aside_to_make_room_on_a_local_disk` |
| The room for a base | Only the destination knows whether it has the base. Counting it always would block every clone whose base is there already. | `a_plan_counts_the_room_for_a_base` |
| A local disk `d` for a host that has the emptied folder `d`. The tester of VMs, a model, found it as `dry-run-misses-a-disk-named-like-a-folder`. | No host reports its empty folders. A plan does see a folder that holds a disk. | None |

No fix was built for these.
