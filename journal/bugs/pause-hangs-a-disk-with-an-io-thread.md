# A pause hung a disk that had an I/O thread

**Found by** the tester of disks, a model. After one of some hundred pauses or backups, the disk never answered again.

**Cause.** A request ends inside `stop`, and the thread signals the guest only after the main loop has closed that eventfd.

**Fix.** [No I/O thread is started](../making-a-vm-still.md#io-threads). A definition keeps its `io_thread`, for an export to libvirt. The tester's script then passed 2,000 pauses.

**Test.** `no_io_thread_is_started_for_a_definition_that_asks_for_one`.

**Cost.** A VM's disks share one thread. Not timed.
