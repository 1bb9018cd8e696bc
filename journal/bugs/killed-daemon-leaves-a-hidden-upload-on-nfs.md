# A daemon's restart leaves a hidden upload in a shared folder

**Found by** the tester of the operator's tools, a model.

**How it shows.** Put a shared folder on a file system without `O_TMPFILE`. NFS is one; this was staged with `bindfs`. Send the first piece of an upload, and restart the
daemon with SIGTERM. A file `.tmpXXXXXX` with that data stays, also after another upload to that path. By the code, a killed supervisor leaves a backup's scratch file
likewise.

**Cause.** `Draft::new` in `machines/qemu/src/files.rs` falls back on a named file that only its destructor removes. Its name does not say whose it is, and nothing looks
for such files.

**Fix.** Such a file has a name of ours, and is locked while its process lives. The next draft in that folder removes the
unlocked ones.

**Test.** `a_named_draft_clears_those_of_dead_processes` in `machines/qemu/src/files.rs`. It tests new code, so only the
script was seen to fail.

**Cost.** Where files cannot be unnamed, each draft first reads its folder. Not timed.
