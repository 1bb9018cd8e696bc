# A failed disk keeps the daemon of a host with libvirt down

**Found by** a tester, which is a model, on 0.6.0. The daemon exited although the host had never had a handoff, so no guest could be paused or drained.

**Cause.** An unreadable record might have been that of a handoff under way.

**Fix.** A file in the runtime folder says whether one has begun since the machine's boot. Without it, the daemon goes on. No handoff begins while a record is there or cannot be read.

**Test.** `a_daemon_beside_libvirt_starts_although_its_data_disk_cannot_be_read`.

**Cost.** A disk that hangs delays the start by 5 s.
