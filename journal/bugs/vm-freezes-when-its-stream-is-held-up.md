# A stream that was held up froze its VM

**Found by** the tester of VMs, a model. A cut path in a long second pass stopped the VM for 4.5 s, until the source gave up.

**Cause.** QEMU's migration thread blocks in its write with the dirty bitmap's lock. Every 5 s a timer takes that lock in the main loop, under the lock
that the vCPUs need. The relay blocked for as long as the daemon did not read. A slow or shared link does the same for less long.

**Fix.** When the daemon does not read and the monitor has been silent for 50 ms, the relay takes QEMU's bytes into a spool, until the monitor answers.
With 32 MiB there it gives the stream up, and the VM runs on. A spool that is always on was rejected: all in it is stale at the final pause.

**A first form** took a piece every 10 ms of silence. On a busy host, where the monitor is slow anyway, one tick of the timer spooled about 20 MiB.
Now the gaps grow with the silence, QEMU's buffer is made shallow, and the spool counts in what is left to send.

**Test.** `a_stream_that_the_daemon_does_not_read_is_taken_in_while_qemu_does_not_answer`.

**Cost.** Up to 32 MiB in a supervisor, which the host does not count. A move whose later pass gets no link for minutes aborts.
