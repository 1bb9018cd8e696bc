# A host that only sends was cut behind NAT or SYN cookies

**Found by** the model that built [the search for such a host](../who-keeps-its-power.md).

**How it showed.** Set `net.ipv4.tcp_syncookies` to 2 at the controller, and drop all packets to a host. Its power was cut.

**Cause.** The only sign of such a host was a half-open connection from its own address. A cookie leaves no entry, and NAT changes the address.

**Fix.** Each is a doubt for as long as it lasts: cookies that went out during the search and did not come back, and a stalled connection from an address that is no host's.

**Cost.** No host is cut unasked during a SYN flood of a controller, or for a minute after a stranger has left a connection half open.

**Tests.** `a_sender_that_gets_syn_cookies_keeps_its_power`. NAT has only `a_host_behind_nat_that_only_sends_keeps_its_power` in the simulator, since the kernel refused a lab the rule that would have staged it.
