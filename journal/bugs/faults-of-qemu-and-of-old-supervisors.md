# Open: faults of QEMU and of old supervisors

None of these has an expected failure. The first two need an old release's program, and the others cannot be brought about.

| Fault | Why it stays |
| --- | --- |
| A VM that 0.3.0 started can lose a write if it moves before every host is upgraded. | A supervisor is replaced only by a move. New daemons [fill in for it](../comparing-a-vms-memory.md#vms-that-030-started), which an old daemon cannot be made to do. |
| A VM of machine type 11.1 that 0.4.0 started can run despite a pause in its move. | The cure is a flag with which its QEMU must be started. Pausing it first avoids it. |
| QEMU [once spun in `stop`](../local-disk-copy.md). | It was fixed on a reading that is still unconfirmed. |
| QEMU 10.0.2 twice died on its assertion in `iotlb_to_section`. | It is in the emulator, and happened without Stillpoint. Such a VM is lost, as after any crash. |
