# A backup killed a VM whose images have many snapshots

**Found by** a tester, a model.

**How it showed.** With about 8,000 internal snapshots in a VM's images, `backup take` left it `lost`.

**Cause.** QEMU lists every snapshot when it describes an image. The monitor's reader cut a line at 1 MiB and failed, which ends the supervisor.

**Fix.** A longer line is read without its lists of snapshots and bitmaps. If it is still too long, it becomes a refusal of that one command, and the monitor stays in step.

**Test.** `no_answer_is_so_long_that_the_monitor_is_lost`.

**Cost.** None for short lines.
