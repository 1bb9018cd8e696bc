# Why a new copy does not stop itself

The idea: after a switch-over the new copy stops unless its peer or a controller confirms it within a bound, and `retire` waits longer than that.
A recovery could then do without `--powered-off`. It fails on what a confirmation means.

- **A controller confirms.** The source may be cut off meanwhile, and still have its copy. The destination then falls silent and is retired,
  and the source saves. The confirmed copy runs on and never stops, so the recovery needs the operator's word all the same. A ledger that may
  have lost writes cannot tell this case from an unconfirmed one.
- **Only the source confirms, by ending its copy.** Then a source that loses power just after go stops a healthy guest, until it is back or retired.
  Today that fault costs the guest nothing.

Either way the recovery must know that the timer has fired on a machine that it cannot hear. It has not if the process is of an earlier release,
if a VM's supervisor hangs while its QEMU runs, or if the machine was suspended with its clock. And `--afresh` starts a guest that has made no move at all.

So the fence could replace the operator's word in no case that a controller can recognise, and it would stop healthy guests. A recovery
[refuses until the operator says that the machine is off](bugs/retiring-a-cut-off-host-runs-a-guest-twice.md), and a retired machine that is heard again is paused.
If that word is false, two copies run until then. Only a switch that cuts the power could prevent it.
