# What a dry run asks, and what it doubts

A dry run judged a VM by its destination's offer alone. In a model's trial it exited with 0 while the same drain was blocked by a deleted
cloud-init disk. And two random fleets of the simulator had a dry run that passed and a rollout that stuck.

## VMs' files

| Option | Verdict |
| --- | --- |
| Prepare each move, and abort it | Exact, but it starts a QEMU for each VM and writes to the ledger. |
| Open the files as a launch does | A launch takes the VM's lock. A real move at that moment would take that for its source's, and accept a namesake of a disk. |
| Ask every host about every VM | In proportion to the fleet. |
| Plan, and then ask each planned destination, taking no lock | Chosen: 64 VMs a call, 64 calls at once, and two rounds of 5 s. |

A read-only disk without the VM's lock may be a faithful copy. Only then is the source asked. Its daemon reads `/proc/PID/fd`, which works for a supervisor of any release.

A refused VM is offered to three more hosts, and the night is not planned again, since that costs as much as the dry run. So a host that would take it is a doubt, and no promise.

The first draft still passed beside a blocked drain. A guest that keeps failing had no step in the plan, and so nobody was asked about it. A dry run now plans for it too.

A host looks for other programs' QEMUs only once it is cordoned and empty. So a dry run exited with 0, and its drain moved every VM and was then blocked.
Sources that take VMs are now asked too, beside the first round.

## Tight room

Running the dry run's plan would need it to be stored, and it is out of date after the first fault. So the dry run says when the order may matter: if other moves are under way,
a refusal is not proved, a guest is moved aside, or a guest has no second place. That is a rule of thumb and no proof. Both known fleets now show a doubt.
So do 189 of 301 of the simulator's rollouts, whose fleets are filled on purpose and often have moves under way.
On 6,000 further fleets, no drain or rollout ended otherwise than a dry run that had no doubt.
