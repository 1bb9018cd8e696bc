"""The comparison with QEMU, which versus_qemu.py runs."""
