# Limit: a VM's frames are not filtered

A VM's card is a port of the operator's bridge. Stillpoint knows the card's first address and nothing else of the network: not which addresses the guest may use, nor whether it is a router, shares an address with another or has
containers of its own. Any filter that it chose would cut off some healthy guest, also one that runs under 0.3.0 today. Only the operator can write that policy, and the taps have a common prefix for it.

`a_vm_cannot_send_from_anothers_address` is expected to fail.
