# What a restart still gets wrong

Testers of earlier releases, all models, found these. Each has a test, in `testing/sim/src/simulator/scripts/stops/limits.rs` unless another file is named.
Those of the durable stop, the deleted guest and the power-off are expected to fail, since a held guest or "unknown" would avoid the wrong answer.
In each, the nodes that are left see the same as in another run, which needs the opposite answer.

| What happens | The run that looks the same | What the other choice would cost |
| --- | --- | --- |
| A stop that said `durable: false` is undone with its host (`a_stop_that_was_not_durable_is_lost_with_the_only_host_that_knew_of_it`). | The host was cut off, and nobody stopped the guest. | No guest of a lone or cut-off host could be stopped, or every guest of a dead host would come back held. The answer has told the caller. |
| A command that said `durable: false`, or a snapshot, acts again once its cut-off host is lost (`a_reboot_that_was_not_durable_acts_again_once_its_host_is_lost`, and the next). | The repeat is the request's first try. | No guest of a lone or cut-off host could be rebooted or backed up, or its successor would refuse every id of a caller's own for 12 hours. |
| A durable stop is undone if all its keepers' disks go back in time (`a_durable_stop_outlives_the_rollback_of_every_disk`). | A site lost power, and nobody had stopped the guest. | Every guest would be held after each such cut. A copy in the ledger would make each stop wait for that, and is one more disk that can go back. |
| A guest that nobody had stopped comes back held, if too few keepers answer (`a_guest_that_nobody_has_stopped_comes_back_held_while_its_keepers_are_away`). | The silent keepers have a durable stop. | That stop would be undone. |
| A retired host that is cut off takes a pause (`a_retired_host_that_is_cut_off_still_takes_a_pause`). | All controllers are down, and the host is in service. | No pause would work in an outage. [Nor can it stop by a timer](../limit-no-self-fence.md). |
| A failed pause leaves its hold, if its withdrawal is stored nowhere and its daemon dies (`a_failed_pause_leaves_its_hold_if_its_withdrawal_is_stored_nowhere`). | The caller got the pause's answer. | [An acknowledged hold would end](../withdrawals.md#why-a-window-remains). |
| A deleted guest is `lost` again, if only the ledger and its host knew, and both lose their disks (`a_deletion_outlives_the_disks_of_the_ledger_and_its_host`). | The ledger restarted, and the host died with its guest. | Every guest of such a host would be `maybe_deleted`, and never restart. Waiting for a third disk fails each deletion while the other hosts are down, and only moves the bound. |
| A VM's own power-off is undone if its daemon was dead, and its host loses its disk (`a_vm_that_powers_off_while_its_daemon_is_down_does_not_boot_after_its_hosts_disk_is_lost`, in `testing/system/cluster/successors.rs`). | The VM ran until the power failed. | Every VM of a dead host would come back held. A supervisor has no key with which to tell another host. |
| A retirement does not name a snapshot that its host took while it reached no controller (`a_retirement_admits_that_it_may_miss_a_snapshot_that_only_the_dead_host_knew_of`, in `scripts/hearing.rs`). | No snapshot was taken, if the host reached no neighbour either. | Backups would fail in each outage. The answer says `may_have_more_snapshots`. |

The others have files of their own: [epochs from old disks](restart-repeats-epochs-from-old-disks.md), [an end that one host knew](uncopied-end-is-undone.md) and
[a repeat by name](repeat-by-name-acts-on-a-later-guest.md).
