# The console is read by a cursor

**Problem.** The serial port was only a log, so a tenant with a broken network could not be helped. A login had to outlive a move.

| Option | Against |
| --- | --- |
| A WebSocket, relayed by a controller | A new kind of connection through two hops, to be revoked, limited and joined again after each move or restart. Bytes in flight are lost then. |
| **Ordinary calls with a cursor** | Latency: ten keys were echoed after 14 to 37 ms, in a debug build. |

Calls already follow a guest, wait out a switch-over and check their token each time. The last 16 KiB of output, unread input and the ids of the last 64 calls that typed are
saved with the seal, so a cursor holds on any host and a repeat types nothing.

QEMU gets two pipes, and not a socket. It writes a byte at a time, and a socket's buffer is charged for each write, so a supervisor that was late would have held up the guest's
console. QEMU still writes the serial log itself.
