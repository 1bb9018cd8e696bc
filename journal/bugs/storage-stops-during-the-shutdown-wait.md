# Remote storage stopped while the shutdown waited

**Found by.** The tester of system interfaces, a model.

**How it showed.** Under a real systemd, a service that is ordered as iSCSI's login is was stopped at once, with a guest
still on the host.

**Cause.** Neither unit was ordered after `remote-fs.target`.

**Fix.** Both are. The daemon's must be too, or it could take guests before the wait's unit had started.

**Test.** `setup::shutdowns::remote_storage_outlasts_the_wait` reads the unit's order.

**Cost.** At boot the daemon starts after remote mounts have succeeded or timed out.
