"""QEMU's side: a bare-metal guest under TCG, driven over QMP."""
