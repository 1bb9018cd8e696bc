# A host on an old disk vouched for a revoked token

**How it showed.** `token revoke` had succeeded. The controller and one host came back on older disks while the other host was down, and the token worked again.

**Cause.** A ledger that had restarted took any one host's list of revocations as whole.

| Option | Trouble |
| --- | --- |
| Wait for every host | One dead host refuses all tokens after each restart. |
| Wait for three, or for most | In a cluster of two, a controller's restart beside a host that is being patched refuses all tokens. |
| **The same, but one host is enough if its daemon has had a whole list** | One more field in pulses, inventories and accounts. |

**Fix.** A daemon that a current controller has once found to have all revocations has every later one that succeeded, whatever its disk says.
Its answer is enough. Otherwise the ledger waits for three hosts, or for more than are silent. Only a ledger that has had such answers tells a daemon that its list is whole,
so a second restart proves nothing.

**Cost.** After a power cut of the site, with fewer than three hosts back and half or more silent, the controllers take only tokens from `token sign`, until the silent ones return or are excused.
A host of 0.5.1 never counts alone.

**Left.** Three old disks, or most, still outvote a silent host. Meanwhile a host on an old disk judges calls on its own guests by its own list, since pauses must not wait for the ledger.

**Tests.** `a_revocation_outlives_old_disks_of_the_controller_and_of_the_only_host_that_answers` in `testing/system/setup/left_out.rs`, which was marked.
In the simulator, `a_restarted_ledger_needs_three_hosts_or_most_that_may_have_old_disks` and the two after it.
