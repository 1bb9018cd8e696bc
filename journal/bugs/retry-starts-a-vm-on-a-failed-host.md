# Open: a retry starts a VM on a host whose patch has failed

**Found by** the simulator, once [retries rested](blocked-retry-takes-turns-without-rest.md): `stillpoint-sim replay 7100099 --rollout`.

A VM stays through its host's patch, and the patch fails. The VM is then unpinned, or its owner withdraws `if_pinned`.
`rollout retry` empties the host again, and `must_end` ends the stay of a VM that may no longer stay. So the VM starts on a host that nobody has called patched.

It should stay off until the host is repaired, or until it has moved. No fix was built.

**Test.** The script `a_retry_leaves_a_guest_off_that_may_no_longer_stay` is expected to fail.
