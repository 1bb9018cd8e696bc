# An export takes files from those who still need them

**Found by** a tester, which is a model, on 0.6.0. The host's hook unmapped a volume under the exported domain. A base that a move had brought was closed to libvirt, and then to the host's other clones.

**Cause.** Our copy's end called `cleanup` as after a move. The modes 0600 and 0700 masked the folder's default ACL.

**Fix.** While libvirt may have the VM, the last `cleanup` names no disks and has `STILLPOINT_KEPT_BY=libvirt`. New files follow a default ACL, and new folders can be entered.

**Test.** `disks_in_the_local_folder_move_with_the_vm_and_are_libvirts_again_afterwards`, and `a_hook_can_tell_an_export_from_a_move`.

**Cost.** Bases that 0.6.0 brought keep their modes.
