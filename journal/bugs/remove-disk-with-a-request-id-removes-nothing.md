# `--remove-disk` with a request id succeeds and removes nothing

**Found by** the tester of clients, a model.

**How it shows.** A stopped VM has `/srv/vms/b.raw`. Run `guest set db --remove-disk /srv/vms//b.raw --request-id NEW`, or
mistype the path. It exits with 0, and the disk stays attached. Without the id it exits with 2.

**Cause.** `ChangeFlags::add_to` in `cli/stillpoint/src/client/guest/change.rs` skips that check under any request id, since
it cannot tell a first use from a repeat.

Open.
