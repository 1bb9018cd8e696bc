# A repeated request for a backup begins another

**Found by** the tester of clients, a model.

**How it shows.** Call `POST /v1/guests/db/backups` with the id A, and end that backup. Run `backup take`, and repeat A. It
begins a third backup, where before the `take` it got `too_late`. The next `backup take` gets `already_exists`.

**Cause.** `Backups` in `machines/qemu/src/backup/mod.rs` remembers only the latest request.

**Fix.** The last 128 request ids travel with the VM.

**Test.** `a_repeat_begins_no_backup_after_another` and `a_repeat_begins_no_backup_after_a_move` in
`testing/system/cluster/vms/used_ids.rs`.

**Cost.** A VM's saved state has a new field, `backup_requests`, with up to 128 hashes.
