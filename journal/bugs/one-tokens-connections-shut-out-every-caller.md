# One token's connections shut out every caller

**Found** by a tester of keys, a model.

**Cause.** A connection that had shown any good token kept its place for as long as it liked. With all 16,384 taken, the server closed each new one unread.

**Fix.** Such connections share [a room with spare places](one-console-token-shuts-out-every-console.md), which is smaller than the limit by the places of newcomers.
One that finds no room gets `overloaded`, and is closed as a stranger's is. The limit also keeps within three quarters of the daemon's open files.

**Test.** `the_connections_of_one_token_leave_room_for_those_of_others` in `wire/server/tests/server/limits.rs`.

**Cost.** One token gets 12,288 connections, where it got 16,384.
