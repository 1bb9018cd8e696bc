# Keeping QEMU from running a guest by itself

## The problem

A pause promises that nothing runs until its hold ends. QEMU resumes vCPUs after a reset, for an alarm, and when a migration
fails that had stopped them. It also chooses when to stop a guest that it is sending, and a paused guest that it has sent
once can never be sent again.

## Run control

| Option | |
| --- | --- |
| A second kind of gate, whose closing is asynchronous | Every rule on late stops would be written and modelled twice. |
| **One thread that has the monitor, and is the gate's only vCPU** | It takes a pass before `cont`, and gives it back once QEMU has confirmed a stop. A stop that overruns is a vCPU that left late, which the gate handles already. |

The guest's own reboot, sleep, power-off, panic and disk error each stop QEMU. The thread tells the authority before it takes
another pass, and the control thread takes that in before any seal.

## The end of a stream

| Option | |
| --- | --- |
| Let QEMU stop the guest | After a failure it resumes it, even under a pause that was acknowledged meanwhile. |
| Stop first, and let the stream complete | After an abort a paused guest cannot move again until it has run. |
| **Ask for `switchover-ack` and `return-path`, and never answer** | QEMU ends a stream only for a stopped guest, and then waits. Closing the socket takes it back to `paused`. |

The price is that no end of file comes. The relay knows the stream's last section, `globalstate`, and a monitor command
confirms that QEMU has stopped writing. A QEMU that reordered its sections would fail every move safely, by its blackout limit.

A caller's pause also lets QEMU drain the stream, after which it refuses `cont`. A resume then waits for the final pause, up to
the blackout limit. One race remains: QEMU may decide to drain, then take a `cont`, and then stop a guest that it believes
to run. It writes nothing between, so its count of bytes shows this, and the stream is given up while the pass is still held.

## What went wrong

| Seen | Cause | Now |
| --- | --- | --- |
| The conformance suite's guest sometimes never ran after a reboot. Plain QEMU hung too, in 2 of 6 runs of 25 s of early resets. | QEMU does not reset q35's PAM registers. A reset while SeaBIOS copies itself to RAM leaves zeros at the reset vector, for good. | The supervisor clears them before each reset: 0 of 8 runs hung. SeaBIOS's second reset is gone too, which we had first folded into the reboot by a timer. |
| In 3 of 1,038 cases of the fault table the destination could not take its disk. | The source's supervisor was killed. Its QEMU saw the socket close, and took the disk back in the moment that it had left. | QEMU holds both ends of its socket. A refused `cont` is also tried again for 2 s. |
| The test guest cannot power off after it has slept. | It does the same under plain QEMU, without a move. | The test sleeps last. |

QEMU syncs its dirty bitmap in the final pause, which takes time in proportion to memory, at one bit a page. A mostly empty
guest of 5 GiB had a blackout of 25 ms, and 1.7 s with the comparison of memory, once each on a busy machine. KVM has not been run.
