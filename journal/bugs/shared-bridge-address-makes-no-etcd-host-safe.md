# A bridge's address put an etcd member on every host

**Found by** the tester of the fixes to reboots. 0.3.0 did not have it.

**How it showed.** With Debian's `127.0.1.1` line on the controller's machine, and libvirt or Docker everywhere, the other members' hosts
were never safe to reboot.

**Cause.** [An earlier fix](etcd-hosts-all-safe-while-dns-is-down.md) gave that member all addresses of the controller's machine,
also the bridge's, which every machine has.

**Fix.** Those addresses are kept apart. One of them does not count if a host on another machine has it too, unless the host has
them all. Two hosts are on different machines if each has an IPv4 address that the other lacks. Ignoring every shared address
would miss two daemons on one machine.

**Test.** `a_bridges_address_does_not_put_the_member_of_the_controllers_machine_on_every_host` in the controller.

**Cost.** Machines whose only IPv4 address is such a bridge's are still taken for one, which errs toward not safe.
