# Releases of etcd that can answer with old values

## The problem

A tester, a model, read in etcd's change logs that 3.4.42, 3.5.28 and 3.6.9 fix stale reads after a process was paused. Debian 12 has 3.4.23. A controller
asks etcd for its revision to learn whether its view is current, so a stale answer could pass an old view for a current one. Nobody has staged that here.

## Options

Only the last was built.

| Option | Trouble |
| --- | --- |
| Refuse those releases | Debian 12 has no other |
| Make every read a write | A flush on each member for each call to the fleet's API |
| Ask two members each time | Twice the reads, and none if a controller reaches only one |
| After a member was silent, pass one request through its log before using it again | It can miss a pause of under 0.6 s |

An election begins only after 0.5 to 1 s, and a controller that reaches the new leader prefers it. The request lists etcd's alarms, which changes nothing and works under any alarm.
The supervisor now uses the same call to learn whose store is full, and no longer parses the words of a status.

Revisions that fall after a crash, fixed in 3.4.32 and 3.5.14, needed nothing new: a controller that sees one fall begins a new incarnation.

**Test.** `a_leader_that_was_paused_gets_no_read_until_a_majority_has_answered_it` in `engine/etcd`. It shows the guard, and not etcd's bug.
