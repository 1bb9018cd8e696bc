# Real memory, and a cgroup for guests

With a cgroup of 1 GiB, a host of 0.2.1 that offered 2 GiB and held a guest of 768 MiB accepted one of 384 MiB. The
kernel killed the resident, and the drain said `done` after 1.3 s. Now the destination answers that 211 MiB are left
and 390 MiB are needed, the kernel kills nothing, and the drain is `blocked` with that reason.

## What to count

| Option | Trouble |
| --- | --- |
| Cap what a host offers | Labs offer far more than the machine has, and other programs' memory comes and goes. |
| Count every guest's full size, always | The same labs would be refused for memory that nobody touches. |
| Count only the pages that are not zero | Huge pages back nearly all of a guest, and a copy of over 16 MiB touches all of it ahead of its pages. |
| **What is available now, less what accepted copies have yet to touch** | A resident guest that grows later is not foreseen. The stand-in writes only pages that it has filled. |

The check is in the process driver, between starting a process and letting it map its memory. Only there is the pid
known, and with it the cgroup and how much has been touched. Counting a filling copy in full would count its touched
part twice, and refuse parallel copies onto a nearly full host.

The guest process sets its own `oom_score_adj`, in the step that verifies it. If the daemon did that, its death in
between would leave a last copy as the first victim.

For 25 s, nine movers and two creators raced for that cgroup beside a resident of 400 MiB. It took 68 moves and 5 creates,
and 469 moves aborted and 115 creates were refused. Its use peaked at 975 of 1,024 MiB, and nothing was killed.

`join` no longer writes a default for `--memory`, because it runs in the operator's cgroup and not in the daemon's.

## Sparing guests from `systemctl kill`

It signals every process in the unit's cgroup and below, whatever `KillMode` says.

| Option | Trouble |
| --- | --- |
| Guests ignore SIGTERM | `--signal KILL` still ends them. |
| A delegated cgroup under the daemon's unit | `kill` reaches it, and `systemd-oomd` heeds no preference on a cgroup that root does not own. |
| A unit for each guest, started by a socket | It would put systemd in the path of every create and move, and change how guests start. |
| **A second unit that only holds a cgroup** | The daemon's user must be able to write `cgroup.procs` in the common parent, so the two have a slice to themselves. |

`packaging/check-systemd` tried the last on an emulated Debian 12, from the package of 0.2.1 on. Guests outlived the
upgrade, `kill` with TERM and KILL, `stop`, `restart`, and removing the package. A hog in their cgroup ran for its
full 50 s. In a control without `ManagedOOMPreference=omit`, `systemd-oomd` killed every guest after 26 s.

## The rules as built: real memory

`--memory` is what a host offers, and counts guest memory alone. By default it is 90% of the machine's
memory, or of its guests' cgroup limit, as the daemon finds them at each start.

Whatever it offers, a host takes a new guest or a copy only if both the machine and the cgroup have that
much available now. It counts:

- all of the guest's memory, touched or not, plus 0.4% and 4 MiB, and QEMU's own for a VM;
- what its VMs, and the copies that it has already accepted, have yet to touch;
- 32 MiB for the daemon.

Cached files count as available, and swap does not. A create that is refused goes on to another host, a
move aborts with the figures as its reason, and a drain tries elsewhere.

If memory runs out all the same, the kernel first kills a guest that is still being created, or a copy that has
not yet been verified. That costs only a retry.
