# One VM for each MAC address on a bridge

A second VM could be created with the first one's address, and the two then stole each other's frames. A host cannot refuse that, since the other VM is usually elsewhere.
A walk over all guests at each create grows with the fleet, and a key for each address would not be kept by controllers of 0.4.0. So the view has an index, of 24 bytes a card,
and a create touches a guard for each address that it names. A bridge's name is taken to mean one network, as moves already assume.

A recovery is not checked, so that VMs which already share an address can still be brought back. A lost VM keeps its addresses for that reason.
