# A restarted keeper calls an unwritten stop durable

**Found by** a tester, which is a model.

**How it showed.** Both disks of two hosts were read-only. After one daemon restarted, a repeated suspend said `durable: true`. A power cut then undid it.

**Cause.** Copies that a daemon inherits in memory began at edition 0, and so did its count of what the disk had.

**Fix.** They begin at edition 1, and `Shelf::is_on_disk` alone confirms a copy.

**Test.** `a_keepers_next_daemon_calls_no_stop_durable_that_its_disk_lacks`.

**Cost.** A new daemon confirms no copy before its first write.
