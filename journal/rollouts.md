# Where a rollout keeps its hosts' turns

## The problem

A host must be handed to a patch command once, whichever runner or controller dies, and also after the ledger is lost.
A night has 3,000 turns of four writes each, so none of those may grow with the rollout.

## The options

None was timed. They were compared by what they write, and by what a lost ledger gets back.

| Where the turns are | A step writes | After a lost ledger |
| --- | --- | --- |
| In the rollout's record | All its hosts, to the ledger and to six carriers | The turn and the cordon come from different hosts, and can disagree. |
| In a drain for each host | A drain and a mark | The same. Also, `max_in_flight` and lost guests would count for each host alone, and the list of drains would fill. |
| In each host's mark | One mark | The turn and its cordon are one signed entry, and the host itself carries it. |

## The choice

The third. The rollout is one drain's record with further terms, and a host counts as that drain's only while its mark
says `emptying`. Evacuations, limits on moves, lost guests, the majority of etcd and the signed record then needed no
second version. The record lists the hosts, and is rewritten only by a pause, a halt, a resume, a lost guest and the end.

`begin` answers only when the host has the new mark on its disk. No ledger calls a host safe before it has taken back that
host's own entry, so none can hand it out again.

The limit is exact because every write that adds a host down, handed out or failed rewrites one guard key.

## Smaller decisions

- **A pause takes turns back.** Letting them finish would reboot up to 150 more hosts after an operator said stop, or after
  the patch had failed too often. Keeping them cordoned would hold their room all day. The cost is that a host emptied in vain may be refilled.
- **A repeat of `begin` is refused once the patch has ended.** Other repeats get their first answer, but this answer
  means "reboot it now", and the host may have guests again.
- **`finish` calls the daemon.** The ledger shows a killed daemon as up for three seconds, which is longer than some patches.
- **A silent host keeps its turn,** since it really is down. A host that is up and stuck gives it back.
- **A dead runner's hosts are not offered to another.** Its commands may still be running.
- **Readers wait on the server,** for a second at most. The client takes a server that answers nobody for two seconds for dead.
- **A pause rewrites the whole record,** with its list of about 12 bytes a host. Keeping the terms apart would need a second
  signed entry that can disagree with the first after a lost ledger, to save 36 kB a pause on a night of 3,000 hosts.

## What went wrong

- The patch timeout fell back on the wall clock after a controller's restart. In the simulator that clock jumped back
  42 days, and a host stayed `patching`. The wall clock is now read once, for the part that the controller did not see.
- A swarm of 400 hosts at 85% full rolled well, and one of 8,000 moved no guest in three minutes. The planner loads the guests
  of 256 hosts, and looked for holes among 144 others that tied with them. After the fix, 4,000 hosts without spread groups
  took 1.003 moves a guest, with no abort.

## Where a turn's time goes

In `rollout-full` without its spread groups, in a debug build at a load of about 90, most turns lost 10 to 25 ms before the
next host was cordoned, 5 to 30 ms before its first move, and 15 to 50 ms from its last move to `begin`. A patch of 2 s took 2.13
to 2.48 s. In the four that were traced, most of the excess was the daemon's own start.

## The rules as built: a host's turn

| `state` | Means |
| --- | --- |
| `waiting` | It is not cordoned. The rollout sends guests there last, and takes one away only to make room. |
| `emptying` | The rollout has cordoned it, and is moving its guests. |
| `ready` | It is safe to reboot, and waits for a runner. |
| `patching` | One runner has it. It is never handed out again, whatever dies, and also after a lost ledger, unless the host loses its disk too and no other tells of it. |
| `done` | Its runner has said ok, and its daemon then says that no shutdown is due, so the rollout's cordon is ended. A host that is retired before it is handed out is `done` too, and stays so if a new machine takes its name. |
| `failed` | Its command failed, it stayed `patching` past the timeout, or somebody ended its cordon first. |

A host counts as down from `emptying` until `done`. A failed one stays cordoned, and down, until it is
repaired, uncordoned or retired. After the ledger restarts, a waiting host also counts as down
until it has answered or is excused. So does a host that another rollout is
patching, even a cancelled one.

A host gets its turn only if all its guests have a place. One that then cannot go on for 3 s waits again: for 5 s, and
twice as long each time up to 30 minutes. One that waited for etcd's majority is tried again as soon as
another member's host is back. A host that falls silent keeps its turn.

With `--replace-failed`, a failed host stays cordoned but gives up its turn. So does one that is fenced before its patch; it is not
counted against `--max-failures`, and waits again if it returns. `--canary N` begins with N hosts down, and doubles that each time
as many have returned healthy. If the first N all fail, the rollout halts, and a `resume` tries N more. If any guest has
`restart: on-failure`, a second host gets a turn only if memory is left for the guests of a host that dies.

| Option | Does |
| --- | --- |
| `HOST…`, `--hosts-file FILE`, `--label KEY=VALUE` | Chooses the hosts. The rollout picks their order. A host can be unfinished in only one rollout. |
| `--max-hosts-down N` | The most hosts down at once, exactly. 1 by default. |
| `--max-failures N` | More failed hosts than this halt the rollout. 0 by default. |
| `--patch-timeout D` | A host that is `patching` for longer has failed, and its command is killed, with all that it started as the runner's user on this machine, but for a daemon that has left its group and cleared its environment. What runs behind `ssh` or `sudo` needs a time limit of its own. 1 hour by default. A controller that restarts counts it afresh, so a host may fail late, but never early. |
| `--until TIME` | No host begins that cannot be emptied by then, beside the rollout's other hosts that share its destinations, uplinks or `--max-in-flight`, and none is handed out later. A patch may end later, so leave time for one. Give `06:00` in local time, `6h`, or an RFC 3339 time. |
| `--dry-run`, `--patch-time D` | Changes nothing. Gives the waves, the moves, the time, each blocker and its doubts, if the moves under way land first, etcd's members stay as they are, and each host returns after D, or 5 minutes. A host that takes no guests now gets none after its turn. |
| `--wait-blocked D` | The command gives up when the rollout has been blocked for this long. By default it waits until the window ends, or a minute if there is none. |
| A drain's options | They hold for the rollout as a whole. |
