# A changed card stayed on its old bridge

**Found by** the tester of VMs, a model.

**How it showed.** After `guest set`, `guest show` named the new bridge, and the VM answered on the old one.

**Cause.** A supervisor may make no taps once it runs, so each position keeps its tap. Only a changed VLAN was refused.

**Fix.** A change of any position's bridge is refused, by controllers and by hosts.

**Test.** `no_card_gets_the_tap_of_another_bridge`.

**Cost.** To change a bridge, delete the VM and create it again on its files.
