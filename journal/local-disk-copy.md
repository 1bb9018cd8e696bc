# Copying a local disk within its VM's stream

## The problem

A VM on a local disk blocked its host for good. A spike compared QEMU's `blockdev-mirror` with pulling from a local export. On QEMU 10.0.2 the
mirror corrupted 16 of 16 copies when the guest allocated clusters as the job began, and a hung peer hung `stop`. Pulling was equal 8 times of 8, and
its `stop` took 1 to 3 ms beside a hung peer. So the supervisor pulls. The rules for the two copies are in `local-disk-rules.md`.

## Decisions

**One stream, in frames.** A second stream would need its own window, packing, redial, schedule and deadline, and an order against the end of
memory. In frames, disks get all that from the code that carries memory. The engine gained one reply, an opaque receipt, and one condition: it
does not stop a guest whose disks lag. Memory pays one more hop through a socket, and only in a VM with local disks or bases. I did not build the other.

**The bitmap that records is the one that is exported.** The spike exported a disabled bitmap, so its final pause needed a harvest, or else a hash of each block sent since the last.
Here a harvest adds the next bitmap, reads the current one through its open export, and then swaps exports. The final pause asks that export once, and gives the monitor no
command. With NBD's extended headers that is one request for a disk of any size. The cost: what the last harvest let past the throttle crosses in the pause. The spike's hashes would
spare that (302 ms against 952 there, with 32 MiB queued), and are the next step for guests with deep queues.

**A flush every 250 ms, with a receipt.** A retry may skip only what the destination is known to have flushed. `Debt::begin` alone was not enough: a destination that dies before it has emptied
its files would offer them to the next attempt under a name that the source trusts. So files count only after one flush since they were emptied.

**The destination always starts a second QEMU.** Only the stream says how large the disks are, whether the old files count, and whether a base is the right one. The first QEMU has no
drives, and proves the processor and cards. The supervisor writes an empty qcow2 image itself, which is three small writes, and spares a third QEMU.

**No throttle in the first pass.** A move that waits for its turn at the link looks just like a guest that outruns it. Afterwards a guest gets a quarter of the copy's rate.

## What failed

- **QEMU spun in `stop` and never answered,** once in 62 final pauses. I first took the refused pause for a slow flush on a busy machine, and had begun to make the test retry; but the limit was 10 s.
  Its main thread was running, not waiting. My reading is that an NBD client which joins an export during a drain is never told to be quiet. The runner now makes each connection itself, so it
  cannot stop the guest meanwhile, and a connection is dropped unless the monitor answers just afterwards. After that, 210 final pauses and 827 pauses during a copy were all answered.
- **A frozen destination was noticed only at the deadline.** The wait for its receipt silenced the link, and each new connection waited again. It now aborts in 5 s.
- **A fixed 400 ms for "the link has stalled" never converged at 8 MiB/s.** The daemon reads in bursts, and each gap lifted the throttle and forgot the rate. The limit now grows with the time that a
  burst takes, and a stall only suspends the throttle.

## Figures

`scenarios/local-disks.toml` moved 10 of 10 VMs with no abort and every promise kept, in 1.78 times its floor. The target is 1.20. That is one run of a debug build, on
16 cores of a machine whose load was 55 to 81.

`testing/bench/versus_qemu.py` has the cases below: 768 MiB of data at 1 Gb/s, both under TLS. Each ran once, with a debug build, all five at the same time, under a load of 60 to 120.
So the bytes mean more than the times. No guest found a wrong block in the part that it rewrites.

| Case | QEMU's mirror: s, blackout ms, MiB | Stillpoint | Target |
| --- | --- | --- | --- |
| `disk`, a light writer | 9.7, 76, 880 | 8.1, 60, 855 | No slower, but the blackout is **missed**: a shared disk's was 34 ms |
| `disk-files`, a Debian system's files | 8.5, 46, 881 | 5.6, 51, 403 | **Missed**: two thirds of the time, not half |
| `disk-hot`, flat out | 15.7, 50, 1,419 | 13.2, 76, 1,467 | Within it, but I did not check that the starved guest wrote ten times the link |
| `disk-hang` | | A pause took 26 ms | Within it. The write rate was 2.4 times the earlier one, which is noise. |
| `disk-retry` | | 13% of the data, after 90% | Within it |
