# A host that was heard but could not be called stalled a night, and nothing said so

**Found by** the tester of the operator's tools, a model. 0.3.0 has it too.

**How it showed.** A firewall drops calls to an empty host, whose heartbeats get out. Its drain or rollout stayed `running` for good, with no blocker, and
`--wait-blocked` never ended the command. With a guest there, the blocker blamed the guest's healthy process.

**Cause.** Only missed heartbeats made a host silent, and only an answered audit gave it an obstacle.

**Fix.** When a cordoned host that is not yet safe has answered no call for 6 s, its controller logs that, and adds the problem `unreachable` to its record. That
is a blocker, so a rollout takes the turn back. The host's heartbeats then differ from the record, so the first answered audit removes the problem, also under 0.3.0.

**Cost.** A host that is uncordoned in this state takes no guests until its controller can call it. A host that was never cordoned shows no problem, since other
controllers may still be able to use it.

**Tests.** `a_host_that_is_heard_but_cannot_be_called_blocks_its_drain_and_says_why` and `a_host_that_is_heard_but_cannot_be_called_gives_its_turn_back`, in the simulator.
