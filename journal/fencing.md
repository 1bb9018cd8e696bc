# Fencing and restarts, as built

## The problem

Each dead host waited for a person. [The rules](fencing-rules.md) were modelled, but kept a stamp for every host and a run state for every guest in the
ledger, renewed at each election. That is 640,000 writes. Only the chosen options below were built, and the figures for the others are arithmetic.

## A roll call in each era

| Option | Cost at 40,000 hosts |
| --- | --- |
| Each restart asks every host, as a recovery did | 600,000 calls for one dead host's 15 guests |
| A stamp for each host in the ledger | 40,000 writes for each election |
| **One controller calls every host once, and records only the absent** | 40,000 calls and a few writes for each election |

A restart then asks the guest's own hosts, the absent, and the neighbours that keep its stops. A guest that was lost before its host had answered the roll call
still has every host asked: a forgotten restart may have left a stop with other neighbours. A cluster with no switch and no restarting guest calls no roll.

## Identity at each use

The agents have no action that names the machine. A BMC gives its UUID while the machine is off too, so it is read beside each `status` and compared with the host's.
A stored "checked" flag would need a record for each host, and miss a change of the file since. Two hosts that give one UUID are both refused.

## What the real agents did

- `fence_ipmilan` puts the password on `ipmitool`'s command line. So it gets none, and Stillpoint as its `ipmitool`, which passes `-E`.
- An agent repeats a misspelt option with its value. Scrubbing would miss an escaped form, so its output only chooses among fixed phrases.
- Exit code 2 means "off", but Python and the shell use it for errors. It counts only with `Status: OFF`, or with no output.
- The lab does not use `fence_dummy`, whose file would say "off" before the lab had ended the host.

## Guards

A partition heals host by host, and the last two would pass for dead ones. So a host that was once counted into a partition is spared until it answers.
A broken switch is the one problem that keeps no guest away, or a wrong password would close the fleet.

## Wrong guesses

- I left out the rule that no host takes a guest until every controller has restated its cuts, since restating takes half a second. A script made the
  ledger forget a cut, and created a guest in that time, which the late "off" ended. Creates, recoveries and clearances now check it.
- A resume of a guest that was about to restart got the final `lost`, which would leave its hold for good. Commands now get a retryable refusal.

## Left

- The back-off is in one controller's memory.
- [A later entry](who-keeps-its-power.md) mends the guards, the wait after an election, racks and epochs.
- The fenced seeds that failed were the simulator's fault. A create lost its answer and its host, the guest rightly came back held, and no client knew of it.
