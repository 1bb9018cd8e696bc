# A host that was heard but could not be called stalled a night, and nothing said so

**Found by** the tester of the operator's tools, a model. 0.3.0 has it too.

**How it showed.** A firewall drops calls to an empty host, whose heartbeats get out. Its drain or rollout stayed `running` for good, with no blocker, and
`--wait-blocked` never ended the command. With a guest there, the blocker blamed the guest's healthy process.

**Cause.** Only missed heartbeats made a host silent, and only an answered audit gave it an obstacle.

**Fix.** When a cordoned host that is not yet safe has answered no call for 6 s, its controller logs that, and adds the problem `unreachable` to its record. That
is a blocker, so a rollout takes the turn back. The host's heartbeats then differ from the record, so the first answered audit removes the problem, also under 0.3.0.

**Cost.** A host without a cordon shows no problem, since other
controllers may still be able to use it.

**Tests.** `a_host_that_is_heard_but_cannot_be_called_blocks_its_drain_and_says_why` and `a_host_that_is_heard_but_cannot_be_called_gives_its_turn_back`, in the simulator.

## After that fix

**Found by** the tester of that fix, a model.

- The problem outlasted the cordon, so the host took no guests. It now ends with the last cordon. Test: `a_host_that_cannot_be_called_loses_that_problem_with_its_cordon`.
- A reboot that was scheduled on such a host was recorded only by an answered audit. A rollout handed out the host of another member of etcd, and the two reboots stopped the ledger.
  The heartbeat's `shutdown_due` is now recorded without one. The next tester, a model, showed that the first version missed it behind a firewall that resets connections,
  and on a silent host, and kept it after `shutdown -c`. The record now follows the last heartbeat both ways. Tests: `a_shutdown_that_is_due_on_a_host_that_cannot_be_called_is_recorded`
  and `a_shutdown_that_is_due_on_a_silent_host_is_recorded_once_that_is_heard_again`. None has the resets.
