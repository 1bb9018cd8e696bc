# Orders were acknowledged that no host had stored

**Found by** the tester of histories, whose load saw a drain turn `not_found`.

**How it showed.** A controller that was cut off from its hosts acknowledged a cordon, a drain and a label. It then lost its
disk. With every host up all three were gone, and the cordoned host took a guest.

**Cause.** `publish` asked for no disk, and dropped the list of hosts that had taken the entry.

**Fix.** A change that a caller is told of passes `entrust`, which returns a `Result`. It succeeds once a host has the entry on disk, or
if the cluster has no host. Otherwise the answer is a retryable `unreachable`, and the repeat finds the change and tries the hosts again.
That covers cordons, uncordons, drains, rollouts and orders about them, the end of a patch, hosts' settings, uplinks, tokens and
retirements. `spread` returns a `#[must_use]` set. `publish` is left for work that answers nobody.

**Test.** `no_order_is_acknowledged_until_a_host_has_stored_it`.

**Cost.** Those calls wait for a flush on the carriers, and are refused after 3 s while no host is up.
