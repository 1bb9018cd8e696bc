"""The storm of `--vms`: Linux VMs with local disks, from libvirt and pinned, under faults."""
