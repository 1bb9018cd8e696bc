# A guest could fill the storage through its serial log

**Found by** the model that listed the known bugs, in the docs.

**How it showed.** A guest that prints without end grew its log without end, on the storage that has other VMs' disks.

**Cause.** QEMU appends to the file, and nobody looked at its size.

**Fix.** A thread of the supervisor looks once a second. At 256 MiB it adds a line that says so, and QEMU's serial port is switched to nothing. It is switched back when the file is
smaller again, as after `logrotate`'s `copytruncate`.

**Rejected.** Rotating or cutting the file would destroy what an operator keeps there, and several VMs may share it. Carrying the output through the supervisor would let bytes reach the log after a
pause had been acknowledged.

**Test.** `cluster::vms::limits::a_full_serial_log_grows_no_further_until_it_is_emptied`.

**Cost.** A full log lacks the newest output. It can pass the limit by a second's output, and by a moment's after each move. A VM that 0.3.0 started has no limit until it moves.
