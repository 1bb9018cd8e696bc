# A host was safe while a deleted VM's QEMU remained

**Found by** the tester of VM operations, a model. With a hung disk, a delete succeeded and the host was called safe to reboot, while the killed QEMU was
still blocked on the disk. No loss was shown.

**Cause and fix.** As for [the locked disk](deleted-vm-still-locks-its-disk.md): the copy now stays registered until QEMU has ended. The delete is
answered with a refusal that can be retried until then.

**Test.** `a_vm_is_not_deleted_until_its_qemu_has_ended`.

A daemon that restarts meanwhile [finds it too](restarted-daemon-overlooks-a-stuck-qemu.md).
