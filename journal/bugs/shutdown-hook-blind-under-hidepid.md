# Under hidepid, the shutdown's wait saw no guests

**Found by.** The tester of system interfaces, a model.

**How it showed.** With `hidepid` on `/proc` and the documented `CAP_NET_ADMIN` for the daemon, the wait said that the
host had no guests.

**Cause.** `hidepid` also hides a process of the same user that has more capabilities. The scan took seeing itself as
proof that it saw them all.

**Fix.** A scan that cannot see init also lists the guests' sockets, which nothing hides, and asks the kernel for each
one's pid and user. A hidden guest of its user is an error, and the wait waits on any error. This also finds guests of
earlier releases, which a file for each guest or a dropped capability would not.

Guests also give up `CAP_NET_ADMIN` once they have started, so new ones are not hidden in the first place.

**Test.** `setup::shutdowns::a_shutdown_waits_for_guests_that_proc_hides`.

## Two holes in that fix

The test failed once on a loaded machine, and the scan was the first guess. That was wrong: the test's machine could start a job
twice, and the second, empty run reported success. But reading the scan showed two real ways to miss a hidden guest.

- `/proc/net/unix` is no snapshot. Beside a process that opened and closed 500 sockets in a loop, 5,312 reads missed one of 20 listeners
  50 times. The wait looks four times a second, and one miss of the last guest ends it.
- Each look leaves a connection in a frozen guest's queue. That is full after 4,096 looks, or 17 minutes, and a full queue counted as no listener.

Now a hidden guest counts until its socket refuses or its process has ended, and each look reads the list three times. Taking any full queue
for a guest would let any user hold up a shutdown with a socket of that name. So the scan asks `sock_diag` whose it is. On a kernel without that, a hidden guest whose
queue is full before the first look is still missed.

**Test.** `a_shutdown_waits_for_a_hidden_guest_that_takes_no_more_connections`, and the one after it.
