# Unread downloads hung the Rust client

**Found** by the tester of clients' tools, a model. A program opened four snapshot files, to read them later. Every
other call then timed out, and the files broke off.

**Cause.** Files shared one HTTP/2 connection with ordinary calls, and three unread ones filled its window.

**Fix.** Each file has a connection of its own, as relayed ones already had.

**Test.** `files_that_are_not_read_yet_hold_up_no_other_call` in `cluster/lost_replies.rs`.

**Cost.** One TLS handshake for each file.
