# The documented backup deleted the only copy

**Found by** the tester of tools, a model, on 0.3.0.

**How it showed.** Run as written on a full backup disk, the first recipe of `docs/backup.md` failed to fetch, deleted the
snapshot, and exited with 0.

**Cause.** It did not stop at an error. The recipe for curl also deleted the host's file before its own was synced.

**Fix.** The first begins with `set -euo pipefail`, and the second syncs the file and its folder.

**Test.** `backups::the_documented_backup_keeps_a_snapshot_that_it_could_not_fetch` runs the document's own lines.
