# A repeated change of disks is refused as another request

**Found by** the tester of clients, a model.

**How it shows.** On a stopped VM, run `guest set db --add-disk /srv/vms/b.raw,size=1MiB --request-id A`, then grow another
disk, then run the first command again. It exits with 2: "the request id was used before for a different request". So a
script of two such steps cannot be run again.

**Cause.** `ChangeFlags::add_to` in `cli/stillpoint/src/client/guest/change.rs` sends the whole list of disks as it is now,
and not the change.

Open.
