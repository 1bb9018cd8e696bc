# A torn UEFI variable slowed the next boot

**Found by** a tester of VMs, a model, as a very slow boot after a power cut during a variable's write.

**Cause.** If the cut leaves only the first byte of a variable's header, OVMF rewrites its whole store at the next boot, byte by byte. It does the same when the store is full,
which another tester, a model, saw at about every 70th boot, with 798,000 writes, in the script `full-nvram-costs-800000-syncs`.
[Each write was synced](power-cut-loses-uefi-variables.md). We counted them under a bare QEMU 10.0, with the store in memory:

| Boot | Writes |
| --- | --- |
| The first | 17,000 |
| A later one, also with two bytes of a header left | 3,700 |
| With one byte left | 873,000 |
| The one after that | 3,700 |

At 1 ms for each sync, that boot takes a quarter of an hour. It does end.

| Weighed | |
| --- | --- |
| Blank the stray byte before a boot | We would edit the firmware's own format, and a full store would be as slow as before. |
| Sync less often | A confirmed variable could be lost again. |
| Trap QEMU's writes, and sync only where a run of bytes ends | Each byte would still be a direct write, which on NFS takes as long as a sync. |
| **[Also drop the writes that change nothing](../uefi-variables.md#power-cuts)** | Chosen. It rests on the order in which OVMF writes. |

**Test.** `a_torn_variable_costs_the_next_boot_few_syncs`, and those of `flash::syncs`, which check what a power cut would leave. The UEFI tests have their stores on a disk again.

**Cost.** Each byte costs two calls to the supervisor, which has one more thread for a VM with an `nvram`.
