# A host's old disk booted a stale copy of a VM's disks

**Found by** a model that staged faults against the promises.

**How it showed.** A VM with a local disk moved from A to B. A came back on a disk from when it had the VM, while B was fenced.
`restart: on-failure` booted A's copy, though the ledger knew of the move. So it did if the ledger had gone back too, and if the VM
had returned to A, which then rebooted with the disk of the first stay.

**Cause.** Within one line, a file's name alone said that it was current. A folder that goes back in time has such names.

**Fix.** The note says for which guest, in which of its generations, the files were last made ready. That is durable before the guest runs,
so a current copy is never behind the ledger or any copy of the guest's stops. One that is behind is listed as `in_doubt`, and no
restart, recovery or boot afresh uses it unless an operator accepts it. A start costs one more write of the note, and a move none.

| Weighed | Trouble |
| --- | --- |
| Compare the disks' count of moves with the guest's | They part at a boot afresh, an acceptance, and a start at the destination of a move that never landed. |
| Have the ledger record the disks' generation | Each move pays a write, and a ledger that goes back loses it. |
| **Note the guest's own generation beside the disks** | Chosen. The ledger and the keepers of stops have that already. |

**Twin.** Such a source could release a destination's sealed files, which were then removed. A release from a copy of an earlier stay is now void.

**Test.** `a_local_disk_from_an_earlier_stay_boots_only_if_an_operator_accepts_it`, and three on the rules in `core/handoff/tests/disks.rs`.
The simulator fails a seed in which a recovery calls current disks old. The exhaustive model has no old disks, and none of these rules.

**Left.** Nothing shows that a folder has gone back to a time after the VM's last move or start. Nor does anything if the ledger has
forgotten the move as well, and no host that answers keeps the later stops.
