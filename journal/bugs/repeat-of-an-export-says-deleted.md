# The repeat of an export said that the VM was deleted

**Found by** the outside record, in two of eight runs with VMs.

**How it showed.** The host's daemon was killed in an export's last steps. libvirt ran the VM, but the repeated call got `not_found`.

**Cause.** The host knows a repeat by its note of the deletion. The handoff's record said "unlisted" before that note was stored, so the next daemon never made it.

**Fix.** `Unlist` waits until the note is stored. The guest runs under libvirt meanwhile.

**Test.** Each case of `vms::libvirt::faults` whose export ends with libvirt now repeats it.
