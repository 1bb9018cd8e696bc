# Defining, confining and placing a VM

## The problem

A VM's definition is an operator's text, and ends up on QEMU's command line, where a comma starts a new option. Its guest is
a stranger's code, and QEMU is all that stands between that and the host's key. And a VM can go only to some hosts.

## Files

| Option | |
| --- | --- |
| Check each path, and escape it for QEMU | A link can be swapped in after the check. A qcow2 header can name any other file. |
| **Open each file beneath its folder with `openat2`, and pass the descriptor** | No path reaches QEMU. Images with a backing or data file are refused. |

We first meant to rely on QEMU's own disk locks to keep two VMs off one image. QEMU gives them up when it has sent a guest,
and the destination takes them only once it has the guest. Each copy now locks one byte
that is derived from the guest's id. That also answers "is the disk there?": a destination that cannot see the source's lock
has a namesake of the file, or storage without shared locks. No controller can know this, so the host checks it at launch.

## Confinement

| Option | |
| --- | --- |
| A user for each VM | The daemon would need root or a range of ids, and shared storage the same owners everywhere. Labs could not run it. |
| Namespaces and a private root | Many hosts forbid unprivileged user namespaces, and the root must be furnished for each QEMU build. |
| **A Landlock domain, no capabilities, and a seccomp filter** | It needs no privilege, so tests run what hosts run. It needs Linux 6.12, the first whose Landlock stops signals. |

Landlock alone would leave UDP, sockets with a path, and `chmod`. The filter refuses those; QEMU inherits every socket that it needs.

## Placement

A plan could have had a second kind of rule, judged for each pair of VM and host. Instead hosts are grouped by what they offer,
each VM is judged once against each group, and the groups that suit it become a label that it requires. Plans keep their index
of labels, and a fleet without VMs pays nothing.

## What failed

- Each tap had an address of its own. A bridge takes the lowest of its ports', so on a bridge of taps it changed with every move,
  and three connections gave 10 answers in a run of 305 moves. We first blamed TCP's back-off under holds. All taps now have one address.
- The first demo reported a corrupt disk. Under plain QEMU, with no move, the guest reported the same in a third of its
  reboots: its kernel shuts the disk down while the checker's thread still runs.
