# No host was safe beside an etcd with private names

**Found by** the tester of the fixes to reboots. 0.3.0 did not have it.

**How it showed.** etcd's members had names that only they could look up, and the controller was given their addresses. No host of the
fleet was ever safe to reboot.

**Cause.** Since [an earlier fix](etcd-hosts-all-safe-while-dns-is-down.md), one failed lookup made a member count as carried by every host.

**Fix.** Such a member also gets the address at which it has just served the controller. It counts as carried by every host only
if it still has no address but loopback, which may be a tunnel.

**Test.** `a_member_whose_name_gives_no_address_is_where_it_was_reached` in `etcd/src/roster.rs`.

**Cost.** A member that does not resolve and is reached through a proxy on another machine is taken to be on that machine.
