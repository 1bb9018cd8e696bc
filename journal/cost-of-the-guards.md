# What the guards of VMs cost

0.6.0 (656b010a) and 71ff8505 ran in turn, three times each, as release builds on 32 otherwise idle cores, with emulated vCPUs. The cases are those of
`testing/bench/versus_qemu.py`, without QEMU's side. The figures cover all changes between the two commits, among them [the brake](making-a-vm-still.md) and
[the comparison before go](comparing-before-go.md).

| Case | 0.6.0 | With the guards |
| --- | --- | --- |
| `vms`, 15 small VMs: drain, s | 2.28, 2.12, 2.24 | 2.24, 2.29 |
| Its median blackout, ms | 26, 26, 27 | 35, 38 |
| Its worst blackout, ms | 33, 29, 34 | 50, 45 |
| `vm-large`, 16 GiB with 11 in use: drain, s | 1.87, 2.01, 1.97 | 1.95, 2.05 |
| Its blackout, ms | 26, 26, 21 | **179, 185** |
| A pause of a small Linux VM: median, ms | 2.3, 2.5, 2.4 | 2.4, 3.0 |
| Its slowest 1%, ms | 3.9, 4.5, 4.5 | 4.1, 5.2 |

All 48 moves of 0.6.0 were compared after the handoff, and all 32 others before it. The large VM's comparison takes about 160 ms, or 70 GiB a second, and is all of its loss.
At that rate a VM with over 15 GiB in use does not fit the default limit on this machine.

**The second run of 71ff8505 gave no figures.** It was ended after 160 s, where the others took 60, probably in `vms`, and its logs were not kept.
A guest that hung as it booted would look so, as would a hang in the new code.
