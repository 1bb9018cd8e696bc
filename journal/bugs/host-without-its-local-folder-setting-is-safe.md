# A host that has lost its `local_folder` setting is called safe

**Found by** the tester of the operator's tools, a model.

**How it shows.** Create a VM with a local disk, and wait until `disk list` shows it. Cut the host's power, and start its daemon without `local_folder`. The VM is `lost`,
`disk list` is empty, the host shows no problem, and `drain` says that it is safe to reboot. It still has the VM's only disk. With the setting, the drain is blocked.

**Cause.** `has_unread_folder` in `control/state/src/guests/disks.rs` is true only if the host now offers a local folder. The obstacle rests on the host's latest report
alone, although the ledger has a lost VM with local disks on that host.

Open.
