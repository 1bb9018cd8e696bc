# A patch that broke QEMU passed the canary

**Found by** models that stressed 0.5.1 and played its operator.

**How it showed.** Under `--canary 1`, four of five hosts were `done` and could run no VM. They were `up`, with no problem and no event.

**Cause.** A turn ended once the daemon answered. The daemon tried QEMU only at its start, and only logged a failure.

**Fix.** The hand-out writes a baseline into the turn: what the host offers VMs, the mounts under its folders, its bridges' MTUs and its problems' codes.
Hosts carry turns, so it outlives the runner, the controllers and the ledger. After the patch the controller has the daemon try QEMU and a process,
and the turn ends only if nothing is missing. An unusable QEMU is the problem `qemu_unusable`, and is tried again after 2 s, and then up to a minute apart.

| Option | Why not |
| --- | --- |
| Judge by heartbeats alone | A patch without a reboot breaks QEMU under a daemon that still offers it. The first test failed so. Only hosts of 0.5.1 are judged that way. |
| Fail the host at once | Bridges and storage come up after the daemon, and one failure halts the night. So it waits, with its reason on show, until the patch's timeout. |
| Let `--force` accept a loss | That flag says "repaired", which can be checked. A change that was meant has `--accept-changes`. |
| Have hosts report the problem | Every controller keeps all guests from a host with one, and stand-ins need no QEMU. It is derived from the offer. |

**Left.** A QEMU that breaks outside a rollout, under a running daemon, shows only when a VM fails to start. A controller of 0.5.1 neither writes nor checks a baseline.

**Cost.** One trial of QEMU for each turn, and one every 2 s while a host falls short. The baseline lists every CPU model and flag, and is dropped when the host is done.

**Tests.** The simulator's `patches`, `whatever_a_patch_takes_away_is_named`, and with real QEMU `a_host_is_done_only_once_its_qemu_works_again`.
