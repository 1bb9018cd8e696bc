# What a daemon must know before it says that a guest is not there

## The problem

A controller calls a guest lost when its host does not report it. Release 0.2 left guests out of that
report if a read of `/proc` failed, if it ran as another user, or if the authority's certificate had
been reissued, since that changed the cluster's id. Each time the host was then safe to reboot.

## Failed reads

A process is now passed over only if the kernel says that it has ended, or its command line is not a
guest's. A test fails each system call of a start in turn, with `strace`. Of 458 starts, 127 served
every guest and 331 ended. Release 0.2.1 loses a guest at the seventh `openat`.

## Another user's guests

| Option | Against |
| --- | --- |
| Refuse any process of another user with a guest's command line | Any local user could keep the daemon down. |
| Check only the data folder's owner | The natural answer to that error is `chown`, which hides the guests again. |
| **Check the folder, and believe a process whose user could have run this host** | See below. |

Those users are root, the owner of the identity folder, and the user that the last daemon noted in
the data folder. The process must also listen on its socket, because `sudo` runs as root with any
arguments. One case is left: another ordinary user's guests, after both folders were given away, when
the note is missing too. Nothing tells that from a forgery, so the daemon logs a warning and starts.

## The lock

It was an abstract socket, whose name anybody could bind. A folder under `/run` needs root, and a lock in
the data folder goes when that is wiped. So it is `flock` on a folder in `/dev/shm`, with a random
name, found by its owner. Two daemons that start together may each make one, so a daemon must lock all.

## The cluster's id

It is a file in the identity folder. A hash of the authority's key would have survived a reissue
without a file, but not a new key, and would have changed the id of every cluster that exists.
