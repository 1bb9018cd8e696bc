# A leftover copy kept `qemu-img` off a stopped VM's images

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** A host's daemon died in a switch-over, and its copy stayed. The VM ran on and was later shut down, but `qemu-img` could not open its image.
Nor could the VM move to a host of 0.5.0.

**Cause.** [Both copies bar writers](images-are-unlocked-in-a-switch-over.md) through a switch-over, and only a daemon ended the one that had lost.

**Fix.** A copy that takes the images also locks a byte that names its guest. The other looks for that twice a second, and then drops its bar. The writer's
own byte would not do, since a tool holds that for a moment before it is refused. A stopped VM's destination sets no bar.

**Tests.** `a_source_that_a_dead_daemon_has_left_keeps_no_tool_from_the_images`, `a_destination_that_a_dead_daemon_has_left_keeps_no_tool_from_the_images` and
`a_copy_keeps_its_bar_until_the_other_has_taken_the_image_however_briefly`.

**Cost.** One more lock on each shared image, taken within the blackout. A copy that is frozen keeps its bar, and so does one whose guest is deleted before it has looked.
