# A VM could send from another's MAC address

**Symptom.** A tenant's guest could take a neighbour's address on the bridge, and so draw its traffic.

**Cause.** Taps had no filter, since any filter would cut off some healthy guest, such as a router.

**Options.** A locked port with a static entry drops forged frames. But a destination has its tap for the whole copy, so the entry would draw the VM's traffic from that host's other guests. Rules of nftables outlast a tap, and a reload of the firewall flushes them.

**Fix.** A card with `mac_filter` has six instructions of classic BPF on its tap's ingress, from before the tap joins its bridge. They end with the tap. The daemon sets them again after a change of the card, which a supervisor has no right to do.
New cards get the key. Existing, restored and imported cards keep what they had.

**Beside 0.5.1.** That release cannot read the key, so `Vm::keys_of_0_6` keeps such a VM from its hosts, with the reason. A VM that is made on such a host, or while such a controller runs, gets no filter.

**Cost.** The filter's time for each frame was not measured. The kernel needs `sch_ingress` and `cls_bpf`. IP addresses, and the addresses within ARP, remain a hook's job.

**Tests.** `a_vm_cannot_send_from_anothers_address`, which failed before the fix and also waits for the announcement after a move, `a_tag_hides_no_forged_address`, `a_routers_card_is_not_filtered_and_a_filter_follows_each_change` and `a_card_is_filtered_only_where_that_can_be_read`.
