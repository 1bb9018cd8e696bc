# Release 0.5.0 was given a card's `slot`, which it cannot read

**Found by** a model that tested the fixes to VMs, disks and restarts.

**How it showed.** After a whole upgrade, `--add-disk` on a VM with a network card said only "the definition is unreadable". And a controller of 0.5.0
neither moved nor restarted a VM that had been changed so.

**Cause.** [The fix for cards' addresses](added-disk-renames-the-network-card.md) adds the key `slot`, and asked only whether the VM's host knew it.

**Fix.** `Vm::beyond_0_5` names the keys that 0.5.0 cannot read. Controllers now state their release, and no create or change writes such a key while an older one
is alive. The host asks the same of the VM's supervisor. Each refusal says what helps.

| Weighed | |
| --- | --- |
| Leave the key out for old nodes | The guest then boots without its network, which is the first bug. |
| Write the slots in a form that 0.5.0 skips | Its hosts would build other hardware for the same VM. |
| Replace the supervisor of a stopped VM | It is the VM's authority, and only a move can hand that over. |

**Tests.** `no_change_gives_a_vm_a_key_that_a_living_controller_cannot_read` and `an_old_supervisor_is_not_asked_for_slots_and_the_refusal_says_what_helps`.

**Cost.** Such a change waits for the upgrade of all controllers, and for a move of the VM. A controller of 0.5.0 that was down at the time, or is started later,
still cannot move the VM.
