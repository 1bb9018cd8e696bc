# A repeated change of a VM undoes a later one

**Found by** the tester of clients, a model.

**How it shows.** Freeze the daemon of a stopped VM's host, and run `guest set db --memory 64MiB --request-id A`. After 0.6 s
freeze the controller and thaw the daemon. After 2 s kill and restart the controller. The VM shows 64 MiB. Set it to 96 MiB
under the id B, and repeat A. It exits with 0, and the VM has 64 MiB again.

**Cause.** `set_rules` in `control/controller/src/hosts/settings.rs` has the host change the VM before it notes the id. The
pending change, which an audit later settles, does not carry the id.

Open.
