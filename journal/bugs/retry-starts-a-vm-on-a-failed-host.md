# A VM that stayed was started on a host whose patch had failed

**Found by** the simulator, once [retries rested](blocked-retry-takes-turns-without-rest.md): `stillpoint-sim replay 7100099 --rollout`. A reading of `must_end` found its twin.

- A patch fails, and the VM is unpinned or loses `if_pinned`. A retry empties the host again, which ended the stay of a VM that may no longer stay.
- The host is uncordoned in mid-patch, and the patch then fails or times out. Only the hand-out had kept the stay, so it ended, although a script can outlive its runner.

**Fix.** One test, `is_under_patch_of`, outranks the VM's rules: the turn is handed out, or it has failed and still has its cordon.
A VM that may no longer stay blocks the retry by name. Once it is unpinned it moves, still off, and starts on its new host.

For the twin, a failure takes the cordon anew if VMs are locked. The operator's uncordon came before the failure, so it says nothing of a repair.

| Other option | Why not |
| --- | --- |
| Refuse an uncordon in mid-patch | Two forks of an intent can still merge into a hand-out without a cordon. |
| Keep the stay of any failed turn, with or without a cordon | It needs a new way out, and new rules for trimming, skips and the next rollout. The cordon has all of those. |

**Tests.** The scripts `a_retry_leaves_a_guest_off_that_may_no_longer_stay_until_it_has_moved` and `a_patch_that_fails_or_times_out_after_an_uncordon_starts_no_guest`.
Both found the VM running before the fix.
