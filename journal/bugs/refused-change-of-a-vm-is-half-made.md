# A refused change of a VM is half made

**Found by** the tester of a record with VMs, a model.

**How it shows.** Stop a VM of 16 MiB that has a local disk, in a lab with links of 20 Mb/s. Send one `PATCH` with `"memory":
"32MiB", "pinned": true`. Drain its host once the VM's supervisor has started its trial QEMU. The change gets 409
`already_migrating`, which promises that it made nothing. The VM then has 32 MiB, is not pinned, and is drained.

**Cause.** `set_rules` in `control/controller/src/hosts/settings.rs` checks the rules, has the host change the VM, and only then
writes the rules. That write checks them again, and its refusal is passed on. Nothing keeps a move from beginning in between.

Open.
