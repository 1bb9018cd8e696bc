# A lost guest keeps its home

A host's stopped VMs are lost for a moment at each reboot. The ledger does not know which VMs were stopped, so every lost VM keeps its
room, as does a guest that is pinned or restarts. The view derives that from the guest's record and rules, so no format changes.

The room counts as reserved, which every placement already respects. It is not among the host's guests, so the host can still be vacant.
`Demand` gives it back to the guest itself, and to a successor of its name.

A guest that is pinned or has local disks or bases can return nowhere else. There it passes its `requires`, its spread group, and any cordon
that has not been found safe. It also keeps its group away. Other lost guests do not, since a dead rack would then bar their peers.
