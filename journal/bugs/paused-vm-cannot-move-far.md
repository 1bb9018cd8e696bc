# A paused VM could not move far

**Found by** the tester of VMs, a model. Between hosts 200 ms apart a paused stand-in moved, and a paused VM always overran a blackout that it did not have.

**Cause.** The check of the distance lengthens the final pause of a guest that does not run. Only the stand-in's rounds called it.

**Fix.** A VM's copy calls it too, just before its final pause. So a running VM that is too far is now refused without being stopped, with the limit that would do.
The final pause of a held VM also waits until what QEMU has written has landed. Before, all that the buffers held had to cross within it.

**Test.** `a_paused_vm_moves_at_a_distance_that_rules_out_a_running_one`.

**Cost.** None.
