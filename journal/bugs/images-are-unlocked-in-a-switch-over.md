# Images were unlocked during a switch-over

**Found by** an earlier tester, a model.

**How it showed.** From the end of the source's stream until a QEMU ran the guest, `qemu-io` could write its shared images unseen.

**Cause.** QEMU cannot tell its own destination from a stranger, so it drops all its locks.

| Option | Result |
| --- | --- |
| Hold one of QEMU's lock bytes beside it | Tried by script. Only bytes 200 and 201 keep `qemu-io` out, and each also makes QEMU's `cont` fail. |
| `locking=off`, and both supervisors hold the bytes throughout | Tried by script. Two QEMUs then ran on the image. |
| Detect the write by the image's time | Only where no lock helps; see below. The disk is damaged by then, and a block device has no such time. |
| **`locking=off`, and only the writer's byte passes on** | Chosen. |

**Fix.** The supervisor holds QEMU's bytes in its place. Byte 101 says that it writes: it takes that before QEMU may, and only if nobody else has
it. Byte 201 bars writers: both copies keep it, and do not mind each other's. So a frozen host keeps tools out, and not the other copy.

A copy marks its bar with byte 199. At first a bar counted as a stranger's if anybody read the image, so a harmless reader kept the destination
from running. A tester, a model, saw that in the code, and `only_a_reader_that_bars_writers_keeps_a_copy_from_its_image` shows it. The price is that
a foreign QEMU which opens a raw image read-only within the switch-over goes unnoticed.

QEMU gets the very descriptor that has the locks, since NFS fails only the writes of a lost lock's owner. That rests on our knowledge of Linux's
client, and has not been tested on NFS.

Each end says whether it locks in this way. For one of an earlier release, the source drops all locks as before. Four VMs made 208 moves
round one host of 0.5.0 and two new ones, and all committed.

The same tester showed that a copy left on a host without a daemon kept its bar, so that a move to 0.5.0 committed and the VM could not run. Such a copy
now [drops its bar](leftover-copy-bars-the-image.md). If it is frozen the move aborts, as `an_image_is_not_left_to_a_qemu_that_a_leftover_copy_would_bar` shows.

**Tests.** `a_vms_image_is_locked_in_a_switch_over` and `an_image_passes_to_one_other_copy_and_never_to_qemus_tools`.

**Lazy refcounts.** When a stream fails, QEMU takes its images back unasked. It then repairs one that is marked unclean, as an image with lazy refcounts is
while the other copy writes it. So 0.5.1 left those to QEMU's own lock, and kept the gap. They are now opened with `lazy-refcounts=off`, and locked like the others.
The header keeps its option, and an image that a crash left unclean is repaired under the lock. `no_tool_writes_an_image_with_lazy_refcounts_in_a_switch_over` and
`an_unclean_image_is_repaired_at_a_start_and_never_marked_again` were seen to fail first. The cost is a write of refcounts for a flush after an allocation.

A QEMU of 0.5.1 uses the option, so ours must never take an image beside one. Such a VM is not sent to 0.5.1. A destination that gets one from there
gives no pledge, since QEMU takes its images after a save too. Clearing the option in the header would have spared both rules, but it changes an operator's image for good.

**Stored bitmaps.** QEMU also writes those when it takes an image, and has no option against that. So 0.6.0 left such an image to QEMU's own lock, and kept the gap.
But a move no longer uses QEMU's stream, and only the save of a last copy does. A VM with bitmaps now never gets that stream, also if it gained them while it was stopped, which 0.6.0 missed.
Its QEMU then takes an image only when told to, and the image is locked like the others. The cost is that its host gives no pledge, so a create with such an image is still refused.
`an_image_with_stored_bitmaps_is_locked_like_any_other` was marked as failing, and `no_tool_writes_an_image_with_stored_bitmaps_in_a_switch_over` replaces a test in which the tool's write succeeded.
The gap stays in a move from or to a host of 0.6.0.

**Detection.** Where the gap stays, the source notes each image's size and time once its QEMU has let go of them, and sends them along. For a source of an earlier release, the destination looks for itself on arrival.
Whichever copy is to have the guest compares them before each try to take the images, and takes a `disk_error` hold if they differ. It has no test, since it now takes a host of 0.6.0.

| Not noticed | Why |
| --- | --- |
| A write to a block device | It has no time. |
| One in an aborted move, if the VM has a block device or an image with bitmaps | The source's QEMU takes its images back unasked, and writes to one with bitmaps. The check is left out for the whole VM. |
| One in a move that commits to an earlier release | That does not look. |
| One just before the first look, or between the last and QEMU's lock | Looking and locking are two steps. For an old source, the first look comes only with its saved state. |

**Cost.** A few lock calls for each shared image, within the blackout. Where the gap stays, each host also asks for their times then, and `touch` on an image in a switch-over holds its VM. The saved state has a new field, `unguarded`.
