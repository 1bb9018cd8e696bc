# A display's memory was not counted, and a large one never moved

**Found by** a tester, a model.

**How it showed.** With two pictures of 4K on a `virtio_vga`, each move aborted with "file too large". And a VM of 128 MiB with a `vga` of 256 MiB had 324 MiB, where its host set 263 aside.

**Cause.** QEMU keeps those pictures in the device's state, which could have 32 MiB. The check of real memory left video memory out.

**Fix.** The state of a VM with that display may have QEMU's own limit of 256 MiB more, and a seal 120 MiB that is not zero. The check of real memory counts both kinds.

**Tests.** `room_is_kept_for_video_memory`. The move has no test in the project, and was shown by the tester's script.

**Left.** The pictures are sent in the blackout, whose estimate leaves them out. Placement still counts only a VM's RAM.
