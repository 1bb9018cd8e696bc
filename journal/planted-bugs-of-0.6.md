# The planted bugs, for 0.6.0

Most of the 76 planted bugs had not been run since large changes. A check catches each of them now. One had slipped past its test, and
`testing/sim/planted/run` could not reach another.

## Method

The script needs about 5 CPU minutes a bug, and there were 200 in all. So it was not run. A driver applied one patch at a time to a scratch
copy of the tree, ran the test that should catch it, and took the patch out again.

- Builds were incremental, with the workspace's crates unoptimised. A bug in the controller or the host then took 30 to 60 CPU seconds to build.
- The models and their unchanged tests were built as a crate of their own, at `opt-level` 1, like loom's. A bug took 3 s to build.
- A catch is a failed assertion, rule or judge that fits the bug. Each message was read. Some scripts fail because a guest has not reached a state
  within their limit of simulated time. Nothing timed out on the real clock.
- Each test passed without the bug, on the same commit. For the three campaigns, the release build of `stillpoint-sim` played the same seeds
  instead: 1,000 plain ones, and 200 each with devices and rollouts. On the later commit, the test with devices passed whole, and of the rollouts seeds 0 to 15.
- Each test belongs to a check that the script runs for that patch.

The commit was 7e9d6f81. Rows with † are of cde29709 and the changes below, since their code or test had changed, or their first try had missed.

## What was wrong

**`first-entry-vouches` passed all scripts about revocations.** Its script lets heartbeats through, and a host now learns from their answers
that it lacks revocations. The guard still matters if no heartbeat is answered and the host has given up on its neighbours. A new script plays that.
Two other orders did not catch the bug: a cordon 100 ms after the wipe, and a cut of all that the host sends. The campaigns were not tried on it.

**The script ran no check for `leaving-guest-is-sighted`,** since the pattern for the fencing model did not match its path. Nor did it run the
scripts for bugs in the authority, though two were written for `stay-cuts-power` and `stay-outlives-a-shutdown`. Both patterns are mended.

## Wrong guesses

| Bug | Passed |
| --- | --- |
| `saved-for-nothing` | Two searches of the handoff's model, and all 161 scripts about handoffs |
| `ticks-do-not-count` | Both searches of the disks' model with rollbacks |
| `anothers-word-deletes` | The plain campaign, and the scripts about deletions that were tried |
| `stay-lets-a-start-in` | The script in which an owner starts its guest before the host is ready |

The first and third cost 35 CPU minutes. An unoptimised simulator pays only while a test fails early: a seed takes 1 to 7 s, against 0.15 to 0.4 s.

## Which test caught which bug

A campaign stops at its first failure, on several threads, so the seed need not be the lowest.

| Bug | Check | Test |
| --- | --- | --- |
| `abort-after-clearance` | handoff | `handoff_with_a_fault_and_the_ledgers_record` |
| `anothers-word-deletes` | controller | `one_host_can_neither_take_nor_delete_a_guest_that_another_runs` |
| `base-is-an-orphan` | scripts | `a_deleted_vms_disk_stays_while_it_is_a_lost_clones_base` |
| `base-needs-no-twin` | scripts | `a_base_goes_only_if_another_host_has_its_content_for_good_and_no_rollout_runs` |
| `clock-orders-acceptances` † | disks | `disks_with_two_rollbacks_and_a_lost_ledger` |
| `cut-ends-all-cuts` | scripts | `the_end_of_one_controllers_cut_does_not_end_that_of_a_dead_one` |
| `cut-ends-anothers` | fencing | `fencing_by_two_controllers_at_once` |
| `dead-controllers-cut-is-forgotten` | scripts | `a_cut_that_the_ledger_forgets_as_its_controller_dies_still_keeps_guests_away` |
| `destination-starts-early` | handoff | `handoff_with_two_faults` |
| `difference-dies-with-its-source` | scripts | `a_difference_outlives_the_process_and_the_daemon_that_found_it` |
| `discard-is-not-named` | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 2 |
| `disks-are-not-awaited` | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 5 |
| `failed-adoption-is-empty` | scripts | `a_daemon_that_cannot_read_its_notes_does_not_start_without_their_revocations` |
| `failed-capture-keeps-its-hold` | scripts | `a_hold_whose_answer_never_came_is_released` |
| `failed-cut-is-over` | scripts | `a_host_that_two_controllers_fence_takes_no_guest_until_both_cuts_have_ended` |
| `failed-host-is-not-down` † | simulator | `no_seeds_rollout_breaks_a_limit_a_rule_or_a_promise`, seed 15 |
| `first-entry-vouches` † | scripts | `a_wiped_host_that_is_cordoned_before_anybody_answers_it_takes_no_revoked_token` |
| `forgotten-cut-is-over` | fencing | `fencing_with_a_fault_and_a_ledger_that_forgets` |
| `forgotten-restart-is-repeated` | fencing | `fencing_rules_for_two_restarts_and_a_ledger_that_forgets` |
| `group-has-no-peers` † | simulator | `no_seeds_rollout_breaks_a_limit_a_rule_or_a_promise`, seed 5 |
| `hold-stays-behind` | rules | `a_sealed_authority_is_frozen_with_its_timers` |
| `ignorance-unseals` | handoff | `handoff_with_two_faults` |
| `last-copy-dropped` | handoff | `handoff_with_two_faults` |
| `late-go-is-obeyed` | handoff | `handoff_with_two_faults` |
| `late-off-fences-a-later-boot` | fencing | `fencing_by_two_controllers_at_once` |
| `leaving-guest-is-sighted` | fencing | `fencing_rules_for_a_move_that_the_ledger_forgets` |
| `log-is-not-checked` | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 6 |
| `lost-pages-stay-lost` † | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 36 |
| `lost-pause-not-withdrawn` | scripts | `a_hosts_withdrawal_outlives_its_daemon` |
| `lost-wakeup` | loom | `the_last_vcpu_to_leave_wakes_another_for_the_reset` |
| `marked-before-written` | guest | `a_write_that_a_copy_overtakes_is_still_marked` |
| `miss-is-not-noted` | scripts | `after_one_miss_a_host_reads_all_memory_in_each_final_pause_even_once_it_has_rebooted` |
| `namesake-has-arrived` † | disks | `disks_beside_namesakes` |
| `nested-guests-trust-the-log` | scripts | `the_final_pause_of_a_vm_with_nested_guests_reads_all_memory_and_a_dry_run_says_so` |
| `notice-does-not-wait` | scripts | `an_acknowledgement_ends_only_the_wait_that_it_names` |
| `old-fence-counts` | scripts | `a_ledger_that_goes_back_to_a_fence_starts_nothing_beside_the_next_boot` |
| `old-mark-outranks` | scripts | `a_wiped_host_that_an_old_ledger_finds_empty_keeps_the_cordons_that_others_carry` |
| `old-ready-counts` | handoff | `handoff_with_a_late_seal_and_two_faults` |
| `one-failure-too-many` † | simulator | `no_seeds_rollout_breaks_a_limit_a_rule_or_a_promise`, seed 8 |
| `one-path-retires` | scripts | `one_controllers_bad_path_retires_no_host` |
| `overtaken-save-fits` † | disks | `disks_with_two_faults` |
| `reboot-erases-a-hold` | rules | `no_vcpu_steps_under_contended_holds_and_reboots` |
| `reboot-erases-a-stop` | loom | `a_reset_runs_at_most_once_alone_and_a_pause_waits_for_it` |
| `recovery-drops-later-stops` | scripts | `a_saved_copy_gets_the_stops_that_its_guest_had_later` |
| `recovery-keeps-its-room` | scripts | `a_recovery_whose_order_is_lost_frees_its_room` |
| `renounced-keeps-its-names` † | disks | `disks_with_two_faults` |
| `rescue-not-read-back` | scripts | `a_last_copy_is_kept_until_its_disk_takes_it_undamaged` |
| `resume-ignores-its-epoch` | rules | `a_used_resume_ends_no_newer_hold` |
| `retry-skips-unflushed` † | disks | `disks_with_a_fault_and_a_retry_or_a_move_back` |
| `revocation-is-dropped` | controller | `a_host_is_told_to_drop_no_revocation_but_a_forged_one` |
| `revocation-only-in-memory` | scripts | `a_revocation_that_a_host_has_only_in_memory_fails_and_names_it` |
| `safe-over-a-process` | scripts | `a_process_that_neither_its_daemon_nor_the_ledger_knows_keeps_its_host_from_being_safe` |
| `said-ready-is-reopened` | handoff | `handoff_with_a_late_seal_and_the_ledgers_record` |
| `sampled-run-state` | rules | `a_command_during_the_final_pause_survives_either_verdict` |
| `save-follows-the-last-scan` | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 2 |
| `saved-for-nothing` | simulator | `no_seed_breaks_a_promise_and_the_rare_cases_are_reached`, seed 33 |
| `scan-misses-its-wrap` | copy | `a_lost_link_keeps_what_was_confirmed` |
| `seal-is-said` | handoff | `handoff_with_a_late_seal_and_two_faults` |
| `silence-is-absence` | scripts | `an_empty_ledger_denies_no_guest_while_its_host_is_silent` |
| `silence-passes-for-equal` | scripts | `a_comparison_that_could_not_be_made_says_so` |
| `source-is-not-compared` | scripts | `a_lost_write_holds_the_guest_until_it_is_resumed_and_raises_every_alarm` |
| `source-resumes-on-timeout` | handoff | `handoff_with_two_faults` |
| `stale-copy-vouches` | scripts | `a_host_that_has_missed_a_stop_does_not_outvote_one_that_is_silent_or_has_lost_it` |
| `stale-view-takes-tokens` | scripts | `a_controller_that_is_cut_off_from_the_ledger_takes_no_revoked_token` |
| `stay-cuts-power` † | scripts | `a_guest_that_ignores_its_button_keeps_its_power_and_is_not_asked_again` |
| `stay-is-safe` † | scripts | `a_drain_shuts_no_guest_down_and_calls_no_host_safe_under_one_that_stays` |
| `stay-lets-a-start-in` † | scripts | `a_pinned_guest_stays_off_through_a_reboot_and_a_lost_ledger_and_starts_again` |
| `stay-outlives-a-shutdown` † | scripts | `a_guest_that_was_off_or_that_its_owner_shuts_down_stays_off` |
| `ticks-do-not-count` | scripts | `a_host_that_goes_back_within_one_run_of_its_vm_boots_no_older_disk` |
| `uncordon-ends-anothers` | scripts | `an_uncordon_leaves_the_cordon_of_another_callers_drain` |
| `unheard-abort-is-shown` | scripts | `a_cancel_that_no_host_has_heard_of_is_not_shown_as_an_abort` |
| `unproved-log-is-trusted` | simulator | `no_seed_loses_a_write_of_a_guest_with_devices`, seed 11 |
| `unread-folder-is-empty` | scripts | `a_folder_that_cannot_be_read_denies_no_snapshot` |
| `unrecorded-host-retires` | scripts | `a_host_that_is_heard_is_not_retired_though_the_ledger_has_yet_to_record_it` |
| `void-seal-is-revived` | handoff | `handoff_with_a_late_seal_and_two_faults` |
| `zero-page-skipped` | copy | `a_zero_page_is_skipped_only_if_it_was_never_sent_even_unconfirmed` |
