# A host that has lost its `local_folder` setting is called safe

**Found by** the tester of the operator's tools, a model.

**How it showed.** Create a VM with a local disk, and wait until `disk list` shows it. Cut the host's power, and start its daemon without `local_folder`. The VM is `lost`,
`disk list` is empty, the host shows no problem, and `drain` says that it is safe to reboot. It still has the VM's only disk. With the setting, the drain is blocked.

**Cause.** `has_unread_folder` in `control/state/src/guests/disks.rs` is true only if the host now offers a local folder. The obstacle rests on the host's latest report
alone, although the ledger has a lost VM with local disks on that host.

**Fix.** The ledger expects a lost VM's disks on its host, whatever that reports. See [missing folders](../missing-folders.md).

**Test.** `a_host_is_not_safe_without_a_sound_note_of_a_lost_vms_disk`. Its second half has a host that reports nothing.

**Cost.** Such a host is not safe to reboot until its folder is back, or the VM is deleted.
