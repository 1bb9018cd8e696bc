# A model of the hosts' handoff

## The problem

The handoff departs from the sketch that was checked beforehand: there is no retry after a seal, a prepare
is bound to a daemon's boot, and `recalled` and `revived` are new. So the rules themselves had to be
checked. The model holds real `Part`, `Marker`, `Decision` and `Authority` values.

## Decisions

**Whatever was said stays in the air,** and progress is checked as safety, as in [the first models](models.md).

**Authorities are stored once.** A state holds only a pointer to each, so the real authority is affordable
in every search.

**The ledger is optional.** No host relies on it, so a ledger that clears and calls off anything is the harder
test of safety, and the smaller one. Four faults without its record take 1,853,476 states, and two with it
take 2,939,010.

**Drop what nothing will read.** Two attempts without a fault did not finish in 40 s. They take 115,336
states once the second waits until the guest has gone on, and words that nobody can hear are dropped.

## What it found

| Counterexample | Harm | Mend |
| --- | --- | --- |
| A prepare makes a copy, which says `dropped`. The machine reboots, the same call is served again and answers with the new boot, and the controller prepares that. | Two copies run. | The first call only asks for the boot, so the call that makes a copy is never followed by another. It costs one round trip, outside the blackout. |
| A destination that had never begun was recorded as `dropped`. Its daemon restarts and is prepared, and a ledger that lost the abort clears it. The source hears the old `dropped`. | Two copies run. | That answer gives the outcome, but the word stays `no_trace`. |
| A source that refused to resume saved its copy, and the ledger had not heard `recalled`. | An unverified commit | Such a source is told again, so a source's `saved` always follows `given`. |
| The same source took itself back after the refusal, and its part ended. | The attempt stayed open in the guest. | The part ends only when the process confirms. |
| A sealed source of version 0.2 counts as `given`, and the deadline passes. | An unverified commit | A record of format 1 takes no outcome from that word. |
| A ledger loses a clearance unnoticed and aborts. The source loses power, and the destination then runs. | `landed` said `lost`. | An attempt closes only on both hosts' words, or on proof that the destination never ran. |
| A save is overtaken, the host says `kept`, and loses power before it removes the file. It then says `saved`. | The attempt never settled. | `saved` after another final mark counts as a host that has lost its marks. |
| A destination says `no_trace` and restarts. A controller asks for its new boot and prepares that, and the ledger has lost the abort unnoticed. | `landed` said `saved` or `lost`, and an empty copy went uncounted. | Only the boot in the attempt's record is prepared. |

The last was excused at first, since a new boot reaches the ledger some time after the daemon serves, and moves would abort meanwhile.
But the question for the boot only had to come before the record, not after it. A client's move now asks first. A drain takes the
ledger's boot, saves the round trip, and tries again in the rare case. This also replaces the first mend. The model passes without both excuses.

Reading suggested the first, second, third and fifth before the model confirmed them. The first was confirmed
in a model that lets any boot be prepared. Its mend is in the controller, and has no test of its own.

For the third, a new mark for a recalled copy's file would have kept the save. But after a reboot the file
alone answers, so the fault would have come back. Trying again ends no copy either.

## What it assumes and excuses

- No prepare or send is served after its host has finished 1,024 later attempts. Without that, a source that
  had said `kept` and forgotten it could begin. The network begins no call after its budget.
- `guest recover` runs only when every process is dead. An operator who retires a living host can break that.
- For a process of version 0.2, `kept` is marked before the order. The model takes that mark as having gone on.

## Breaking the rules

I broke 34 rules, one at a time: 14 in `Part`, 3 in `Word`, 3 in `Marker`, 9 in `Decision`, 3 in `assumed_mark`, the
prepare's boot, and the answer of a destination that never began. The model catches 33. The other lets the latest
word win over a newer one, which is safe because every word stays safe to act on. A unit test has that rule.

Four of the 33 got through at first, and each showed a weak check. Two ended a copy although the guest had since
died. One let a process take back a guest that had just been given. One dropped an adopted, verified copy.

## Found by reading the daemon

- A word could say `died` just before the part knew, and the part could then mark `kept` for a process of
  version 0.2. The word now waits for the part.
- After a lifted pause, a longer one whose end the source never saw was reported with the first one's length.
  The figure is now withheld while a pause is open.
- The file of an overtaken save stayed behind if the guest had left.

## Found by the fault table

All of etcd's disks faked their syncs and lost power, on a machine at a load above 100. They came back after the
deadline, with the source's `given` and without its `kept`. A controller decided on that old word before its own
questions were answered, so the move read `committed` and landed on its source, though both hosts were well.
The model allows this, because it lets the deadline fall on any word and knows no silence.

| Option | Cost |
| --- | --- |
| Never decide on one word in a record of another incarnation | With one silent host, the outcome waits for that host. It also misses a ledger that was only away. |
| Wait a fixed time after loading a record | The same miss, and a question's pause can outlast the wait. |
| Ask both hosts, record any news, and then decide | With a silent host, a quarter of the deadline's margin, or 2 s once the deadline has passed. |

I chose the third. A host that takes longer than that to answer still counts as silent.
