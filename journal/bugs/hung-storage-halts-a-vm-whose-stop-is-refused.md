# Storage that had hung for seconds halted a VM whose stop was refused

**Found by** the tester of the core, a model. The pause was refused or the move aborted, but the guest stood still until the storage came back.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A slow discard on a block device | The search for requests in flight left out `ioctl`. | It knows those of block devices, and `lseek`. |
| Storage hangs under a guest that has written nothing | It was probed only after new writes, but each final pause needs it. | A move always probes it. |
| `fsfreeze` of a qcow2 image's folder | A frozen file system answers a flush at once. | The probe begins with an empty write. |

**Tests.** `a_discard_on_a_block_device_is_a_request_and_a_vcpus_call_is_none` and `a_disk_is_asked_for_a_flush_until_qemu_has_made_its_own`. The frozen folder needs a file system of its own, and only the tester's script covers it.
In all three scripts the guest now stands still for 0.2 s at most.

**Cost.** One more flush before the final pause of an idle VM. During a move, a pause is refused if the storage hangs, even for such a VM.
