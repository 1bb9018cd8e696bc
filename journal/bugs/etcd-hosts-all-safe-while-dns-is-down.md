# All of etcd's hosts were safe while names did not resolve

**Found by** the tester of reports, on 0.3.0.

**How it showed.** With the name server down, all three hosts of etcd's members were safe to reboot at once. With Debian's
`127.0.1.1 OWN-NAME` in `/etc/hosts` and no fault, two were.

**Cause.** A failed lookup gave no addresses, and a loopback answer was taken as it was. Either way no host seemed to carry the
member.

**Fix.** A member whose name gives no address, and that no host has by name, counts as carried by every host. A name that
resolves to loopback also stands for the addresses of the controller's machine. Failing the whole list was simpler, but one dead
member's name would then block every host.

**Test.** `a_member_whose_name_cannot_be_looked_up_may_be_on_any_host` in the controller, and the test in `etcd/src/roster.rs`.

**Cost.** While most members' names do not resolve, no host is safe to reboot.
