# `backup verify` passes a damaged record

**Found by** the tester of the operator's tools, a model.

**How it shows.** Take a backup. Stop the VM, change its disk, start it, and take a second. In the second's `ID.backup.json`, flip one bit, so that `"number": 2` reads 0.
`backup verify` and `backup restore` exit with 0, and the restored VM has the older disk. If `"vcpus": 1` turns into 3 instead, the backup "is whole", and its VM gets
three vCPUs.

**Cause.** The record has no digest of its own. `read_record` in `cli/stillpoint/src/client/backup/folder.rs` takes any that parses, and `number` alone decides which is
the latest.

**Fix.** A record has a digest of its own text. Those of 0.5.0 have none, and still read.

**Test.** `a_changed_record_fails_verify_and_one_of_0_5_0_passes` in `testing/system/cluster/vms/backup_folders.rs`.

**Cost.** A record has a new key, `record_blake3`, and is refused once it has been edited.
