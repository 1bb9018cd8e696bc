# After a host's reboot, a repeated shutdown cuts a running VM

**Found by** the tester of clients' records, a model.

**How it showed.** A stopped VM came back under its id, and was started. The repeat of its old `shutdown --force` then acted again.

**Cause.** Receipts lived only in the process.

**Fix.** The stops carry digests of the last 32 reboots, suspends, shutdowns and starts, and a successor answers those with `too_old`. See
[What a successor inherits](../what-a-successor-inherits.md).

**Test.** `no_repeat_of_a_reboot_shutdown_or_start_acts_after_a_restart_however_soon` and
`a_shutdowns_id_outlasts_many_pauses_moves_and_restarts`.

**Cost.** A reboot or start waits for two neighbours, for at most 0.5 s.
