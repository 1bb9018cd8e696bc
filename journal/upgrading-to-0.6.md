# Upgrading to 0.6.0

## The problem

The data path, the hosts' notes, the stops, the seals and the rollouts had all changed since 0.5.1 (a9837569), and no upgrade had been tried since.
`check-upgrade` had only stand-ins, so it could not show that a VM of 0.5.1 survives. It now has VMs that verify their own memory and disks,
snapshots, backups, fencing, and rollouts under way.

To catch moves at each step, 0.5.1 was built again with failpoints. That build and the three older releases were unoptimised.
The machine's load was 100 to 350 on 32 cores throughout, so nothing here is a measure of time.

## What ran

"Earlier" is a development build of 6ad8be92, and "later" one of c6a13bb5. Runs marked * used a release build of 9d6b1a1e instead.

| From 0.5.1 | Earlier | Later |
| --- | --- | --- |
| `check-mixed` | 34 of 35 passed | 9 of the 35 ran, and passed: VMs under each mix of controllers, and six more under both |
| Stand-ins at rest | Passed, embedded | Passed, embedded |
| Nine VMs at rest: running, paused, suspended, in S3 and stopped, with UEFI, local disks or i440fx. Each moved by QEMU's stream, and then by the log of writes. Two snapshots and a chain of three backups, begun by 0.5.1, were restored. | Passed, embedded and on etcd | Passed, embedded |
| A rollout that 0.5.1 began, running or paused, whose patches upgrade the cluster | Passed with stand-ins, embedded, and with VMs on both ledgers | Passed with stand-ins on etcd |
| Hosts fenced before, during and after the upgrade | Passed, embedded | Passed on etcd |
| Six stand-ins in moves, held at each of six steps, and let go before or after their hosts' upgrade | 12 of 12 passed, embedded | 12 of 12 passed on etcd |
| Eight VMs likewise, held until after it | 6 of 6 passed, embedded | Not run |
| Eight VMs likewise, let go before it | 2 of 2 passed, embedded; 6 of 6 on etcd* | `sealed` passed, embedded |
| A host dies in a handoff across the upgrade | Not run | 2 of 2 passed, embedded |

| From | Earlier | Later |
| --- | --- | --- |
| 0.2.1 (80be80e) | 3 of 3 passed | Old guests: passed |
| 0.4.0 (6e051d0) | 3 of 3 passed, and its VM also moved by way of 0.5.1 | Old guests: passed |
| 0.5.0 (e5bc2cb9) | 3 of 3 passed, and its three VMs also moved by way of 0.5.1 | Old guests: passed |

A script that was not kept gave eight more VMs of 0.5.1 thin clones, lazy refcounts, a stored bitmap, the machine types of QEMU 7.2, up to three cards, a guest
agent, UEFI without a store, or disks added by `guest set`. On the earlier build each moved three times, was restarted, and found no error.

The package of 9d6b1a1e installs in a fresh Debian 12 root, and its `demo` keeps every promise there as an unprivileged user.
With that package and 0.5.1's own, `check-systemd` passed: guests outlive the upgrade, and every way to stop the daemon.
`cargo install --locked --git` of c2ee75ab builds in 67 minutes of CPU, and its `demo` keeps them too.

## What it found

- **A host of 0.6.0 can be taken for one of 0.5.1,** while controllers of both releases run. The old controller files the host's offer without `reads_0_6`,
  and placement reads that flag as the release. A VM's move there is refused. Two of six hosts were affected in one trial, and both were mended 0.6 s after the last controller's upgrade.
  Skipping the test beside an old controller would let plans pick hosts that really are old, and the manual's order avoids the state. So it stays, and `check-mixed` prints it as `known`.
- **A shutdown and a start do not renew a VM's supervisor.** The guide's first draft said that they do. So a pinned VM of 0.5.1 must be shut down by hand for one patch.

Two failures were the new checks' own. `host fence` gave a retryable refusal just after a daemon's restart, which the check now repeats, and labs without VMs were given `--vm-bridge`.
A first draft also gave the stand-ins the VMs' longer limits. The earlier runs of stand-ins in moves had those: 80 s for the move, and 30 s of blackout for the drain after it.
The later runs had the tighter limits again.

## What did not run

`check-machines` was tried twice. One run was stopped to free the machine. In the other, the emulated machines starved before the new package was installed:
`etcd --version` used 36 s of CPU in one, and ssh timed out. So **no upgrade of the package on several machines, and no reboot, has been shown** for this release.
