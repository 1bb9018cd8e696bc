# A press of the power button cannot be called back

QEMU can hang after the command is written, and a guest takes its time to obey. So the authority notes a press before it is sent, as
the time until which the guest may obey: ten minutes past the shutdown's timeout.

A start before that time leaves a shutdown that is already pressed and whose start is already due. It has the form of a move's
shutdown, so a supervisor of 0.5.0 that receives the guest starts it too. It is none of the guest's stops.

The price is that a power-off from inside is undone in those minutes. Leaving the guest off instead would undo an acknowledged start.
The model in `testing/sim/src/model/power.rs` splits a press into sending, landing and confirming, and lets every command, a panic
and a move come between.

A supervisor of 0.5.0 forgets a move's shutdown at a start, so its daemon refuses the start until the guest is off. With such a
supervisor, a start after a caller's own shutdown can still leave the guest off.
