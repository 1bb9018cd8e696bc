# A dry run, a hint and an ACL of the takeover

**Found by** a tester, a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A dry run passed a device that `<qemu:commandline>` adds, and the import failed on its stream. | The whole element counted as one loss that could be accepted. | A live import refuses each option by name, but for a list of those that make no device. It refuses `<qemu:override>` too. |
| An interrupted export said "The guest may have started". | It shared the hint of `guest create`. | Imports and exports have their own, and so do their dry runs. |
| A local disk that had moved needed `setfacl` again after an export. | It was made with mode 0600, and so with a mask that voids its folder's default ACL. | Under a default ACL it is made with 0660. A base that a move brings stays private. |

**Tests.** `no_domain_gets_a_vm_a_file_or_an_option_that_the_host_does_not_allow`, `an_interrupted_export_says_that_it_goes_on` and `disks_in_the_local_folder_move_with_the_vm_and_are_libvirts_again_afterwards`.
