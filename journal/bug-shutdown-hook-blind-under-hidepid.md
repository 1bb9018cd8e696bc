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
