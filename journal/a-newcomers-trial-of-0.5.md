# A newcomer's trial of 0.5

A model that wrote none of Stillpoint followed the README and the guides. The build was f9968d01 unless another is named.
The machine had 32 cores and a load of 30 to 265, so the times are not benchmarks. Except under systemd, machines were the
namespaces of `testing/guides/site.sh`.

## Installing, and a night under systemd

`cargo install --locked --git` of 39d4c3fc worked outside the checkout. The package installed on three emulated Debian 12 machines with
Linux 6.12 and QEMU 10.0.2. The drop-in of `vms.md` gave the daemon taps and KVM, which those machines have through emulated AMD-V.
`host check` moved its small VMs both ways, and rightly said that `/srv/vms` was not shared. `stillpoint-rollout@` emptied one host of
a stand-in guest, and rebooted it with the guide's script.

**No night with a Linux VM was completed under systemd.**

- The rebooted host looked for KVM before udev had loaded it. It settled on emulation, and the rollout was blocked.
  The unit now loads the module first (d7f218dc). With the module unloaded, the old unit gave `tcg` and the new one `kvm`.
- The test guest then copied at about 1.3 MB/s, and two slowed moves aborted near their 62 s deadline. The reason, "the VM was resumed with
  its stream drained, and could not wait", does not tell an operator what to change. The second try had no last resort, despite `--blackout-ceiling 5s`.
- **Around those moves the guest reset twice, with nothing on its console. The cause is unknown.** Plain QEMU under the same KVM
  sent it six times with no reset, but at a lower load and unslowed. Emulated AMD-V is a suspect: that machine's emulator later died on its own
  assertion in `iotlb_to_section`, and another machine hung in the attempt to repeat the reset. The throttle and the abort are not ruled out.
- Without KVM, the doubly emulated guest had not booted when a 170 s trial ended.

`packaging/check-machines` ran twice, and passed neither time:

| New package | Result |
| --- | --- |
| f9968d01 | Failed in its second step, at a load near 250. etcd's members had been going silent for four minutes before the first daemon was replaced. |
| bf9b8904, with the new unit | Six steps passed, with the upgrade from 0.4.0 and a rollout with real reboots. The seventh failed, so the eighth did not run. |

The seventh drains one etcd member's host while a shutdown is due on another's, and expects it to be safe. Stillpoint empties it and
does not call it safe, since etcd would lose its majority. That refusal is right, and the step is out of date.

## Upgrading from 0.4.0

Three hosts had six VMs, one of them paused, and a paused rollout with one host done. Three VMs moved without a break while the controller
and then each host became bf9b8904. 92 moves committed between the releases, in both directions, and 8 aborted at the restarts.
The rollout then finished, with each host patched once. The pause held, and no VM rebooted or found an error.

`check-mixed` passed its 35 checks. `check-upgrade` passed at rest, and left out its other checks, since this 0.4.0 had no failpoints.

No data that 0.2.1 or 0.3.0 wrote was opened. A few tests cover single old records, such as commits and cordons of format 1,
but the tree has no stored data folder of either. `check-upgrade` with those builds would show it.

## A Debian tenant

Hand-written libvirt XML defined a UEFI clone of Debian 12; libvirt itself did not run. It was imported onto local disks, and two rollouts
moved it between hosts that shared no storage, with blackouts of 52 and 51 ms. One connection to Redis got 250 increments in order meanwhile.
After a shutdown, more memory, a larger disk and a start, Redis read 250.

## Backups

Under flushed writes, that VM had a full backup and two incremental ones, a move, and a full and an incremental one. Holds took 3 to 5 ms.
After its host's images were deleted, all five booted on the other host, and the kernel reported no recovery of ext4.
Before four of them the count of flushed lines was noted: 56, 72, 675 and 697. They had 58, 73, 677 and 698.

With bf9b8904 and the test guest, a rotted file was refused, and a full folder left nothing behind. A stopped reader did not delay a drain.
A restore that was interrupted, and then lost its daemon, gave an identical image on the third run.

- A backup whose command gets SIGHUP, or whose daemon dies, blocks the next until it lapses.
- `backup verify` checks only the latest backup's chain by default.
- An interrupted restore leaves its finished images, which `disk list` does not show. A repeat works all the same.

## Keys

On etcd with three controllers, keys were rotated between two nights of a rollout with a failed patch, while a VM moved. A host and a
controller that missed `rotate` caught up. A host that missed `finish` joined again and kept its VMs. Old tokens were refused, also after a lost ledger.
The report named who did what, except who forced the failed host to `done`. No host was fenced.

In 24 more rotations, the command, a host or all controllers were killed within 150 ms of each step's start. That interrupted 38 of the 48 steps,
and running them again finished each.
