# A snapshot got another guest killed

**Found by** the tester of tools, a model, on 0.3.0.

**How it showed.** On a host with a memory limit and two guests that it had admitted, a snapshot of one made the kernel kill
the other.

**Cause.** Up to 512 MiB of captured pages waited for the disk, and admission had kept 32 MiB for the daemon.

**Fix.** Each capture, a rescue too, borrows its buffer from the same account as guests: at most half of the real memory that
is left. New guests are not given what is lent. With nothing to spare a capture queues one chunk, and a second snapshot at
once is refused.

**Test.** `real_limits::a_snapshot_buffers_only_in_memory_that_no_guest_needs`, in which the daemon grew by 170 MiB before.

**Cost.** On a full host the hold lasts as long as the disk takes. A loan that is in use counts twice, so a create may be
refused during a snapshot.
