# VMs seemed to lose no work

**Symptom.** A scenario's `lost_work` read 0 for real VMs, even with blackouts of 288 ms.

**Cause.** It compared the writes that a guest made with those asked of it, and a VM's meter has neither.

**Options.** The test guest counts its writes, but stores that count only every 80 ms, not while it is paused, and from 0 after each reboot. Over a calm second that is an error of 8%,
where a usual loss is 1%. The supervisor knows exactly for how long it kept the vCPUs back.

**Fix.** The meter has `stopped_s`, the sum of final pauses and the throttle's holds. A VM's lost work is that share of the time for which it was meant to run.

**Cost.** It leaves out faults and busy cores, which only slow a VM. `versus_qemu.py --case vm-hot` has those, by the count of a guest that writes flat out.

**Tests.** `a_vm_loses_the_time_for_which_it_was_stopped`, and the end of `an_aborted_move_shows_how_it_slowed_its_vm`.
