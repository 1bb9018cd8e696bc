# A drain moved a VM onto a smaller MTU

**Symptom.** One host came back from its patch with 1500 on a network of 9000. `host check`, the dry run and the drain succeeded, and the VM's large answers hung.

**Cause.** A new tap takes its bridge's MTU, and nothing compared that with the source's.

**Options.** An MTU in the definition would miss existing VMs, and any network that is raised later. A check at the destination alone would leave plans and dry runs wrong.

**Fix.** A host reports each bridge's state with its offer, as soon as it changes: the lowest MTU of the bridge and its uplinks, and whether it filters VLANs. A dead bridge keeps its last state.
`Vm::obstacle_after` compares a host with the one that has the VM, or had it when it was lost. Plans, dry runs, moves, recoveries and `host check` all ask it.

**Cost.** Only a guest knows how large its frames are. So a VM that has gone to a larger MTU does not come back until the two are equal, even if it never used it.

**Left.** A host of 0.5.1 reports no state, and passes. So does a destination whose MTU falls after the move has begun. The VLANs that an uplink carries are not compared.

**Tests.** `no_move_or_recovery_takes_a_vm_to_a_smaller_mtu`, `a_plan_avoids_a_smaller_mtu_and_sees_it_mended` and `a_host_reports_the_mtu_that_its_bridge_and_uplink_carry`.
