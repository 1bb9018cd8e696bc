# Rules for fences and restarts, modelled before they are built

## The problem

Today a person says that a dead host is off, and a wrong word runs a guest twice. A power switch can say it instead. But its command and its
answer can both be late, two controllers can call at once, and the ledger can forget what either did.

The rules are `Fence` in `core/handoff/src/fence.rs`, and `Suspects`, `Door` and `SavedCopy` in `restart.rs`. The daemons call each. The "watch" below was a record with rules of its own,
which no daemon came to use. It is gone, with its search `--stops`, since hosts and not the ledger keep stops. The model's `Record` only stands in for the ledger's entries, whose real upkeep
the simulator checks. The figures below are from before that change. [Another entry](fencing.md) has how they were built. The model runs them
with two controllers and the real `Part` and `Marker`. Each question, answer and order is a step of its own, and the ledger can go back to any earlier state.

## Decisions

**One gate, in the ledger.** I first planned that a rebooted host waits to be admitted. It is enough that the transaction which gives it a guest
checks `takes_guests`. The host knows nothing of fences, and a move gains a comparison and no write.

**Only cuts keep guests away.** The sketch kept them away during any call. A `status` harms nobody, so it needs no record beforehand, and a
hung one blocks nothing. Its answer is tied to the host's record as it was before the call.

**An era ends whenever a write may be lost,** so also at each election. Nothing from an earlier one proves anything.

**A pass makes a restart happen once.** Numbered orders need a counter that a ledger which goes back would reuse. A host instead gives a pass with
each "absent", which voids the one before.

## Counterexamples

The sketch said: take only "off", record it before any start, ask each host that may have had the guest, and give a host no guest during a call.
Each row is a way to follow that and fail. The search found the first, in my own rules, after 42,295 states. I saw the others while writing, and the model fails on each without its mend.

| Counterexample | Mend |
| --- | --- |
| A move aborts, the guest dies, and it is restarted on the move's destination. The move is settled only then, which strikes that host from the watch. The next restart runs a second copy. | `end_move` acts only on the watch's own attempt. |
| Two controllers cut. One finishes, the host returns and takes the guest, and the other's `off` arrives. | Cuts are recorded by controller. |
| An agent times out, and the switch acts later. | A failed cut stays open until it has lapsed. |
| The host returns and takes the guest between a controller's decision and its record of the cut. | `begin_cut` needs the question to be current. |
| The ledger forgets an open cut. | No host takes a guest until every controller has restated its cuts. |
| "Off" is read, the host returns and takes the guest, and then the answer is recorded. | `answer` needs the question to be current. |
| The same, and a late heartbeat has put the old boot back in the record. | Questions count returns, and do not name boots. |
| The new boot takes the guest before the ledger has heard of it, so the old answer still fits. | The pass's boot must be the recorded one. |
| The ledger goes back to a fence whose host has returned since. | A fence counts only in its era. |
| The ledger forgets a restart, whose host is then not among those that may have the guest. | In a new era, every host must be heard or found off first. |
| That host reports no guest, and then the forgotten order arrives. | Its first report voids its passes. |
| A move's destination says "absent", and then gets the guest. Its source says "absent" afterwards. | The question bars the move. |
| A save is overtaken, the guest runs on, and its host loses power. The file is there, and the other side did say `dropped`. | Memory resumes only if its host still has the mark `saved`. |
| A guest resumes from a save and dies. It resumes from it again, also because the ledger forgot. | Only from the watch's attempt, in its era. |
| The ledger forgets a stop, or then takes a late copy of "running". | A copy counts only in the era in which its host read it. |

## What that costs

- After an election, restarts wait for every host to be heard or found off, and not only for the guest's own. One that is silent and on blocks
  them all. A ledger that may have forgotten cannot know who has the guest, until it is [seen again](who-keeps-its-power.md#sightings).
- A guest whose host dies before it has reported in a new era comes back stopped. That includes a host whose death causes the election.
  Keeping the copy on a node outside the ledger would narrow this.
- Each era needs a fresh word on every host and run state. Written to the ledger, that is work in proportion to the fleet. The stamps could live in
  a controller's memory, since losing one only makes it wait, but I have not modelled that.
- A fence in a switch-over nearly always means a fresh boot. The dead end may have run the guest, and cannot say.

## Searches

With `stillpoint-sim fencing`, in a build like the tests', on a busy machine. The defaults are two hosts, one call, one restart and one fault.

| Arguments | States | CPU s | In the tests |
| --- | --- | --- | --- |
| `--calls 2 --faults 0` | 60,599 | 1 | Yes |
| `--restarts 2` | 236,755 | 6 | Yes |
| `--ledger-faults 1` | 1,158,363 | 25 | Yes |
| `--stops --ledger-faults 1 --faults 0` | 265,462 | 6 | Yes |
| `--calls 0 --restarts 2 --ledger-faults 1` | 76,976 | 1 | Yes |
| The same with `--saved` | 214,630 | 4 | Yes |
| `--moves --faults 0` | 51,419 | 2 | Yes |
| `--moves --calls 0 --faults 2` | 151,441 | 4 | Yes |
| `--forbidden` | 902 | 0 | Yes |
| `--moves` | 982,595 | 30 | |
| `--moves --hosts 3 --faults 0` | 308,493 | 11 | |
| `--calls 2` | 1,268,379 | 31 | |
| `--calls 2 --moves --faults 0` | 3,000,030 | 102 | |
| `--moves --faults 0 --ledger-faults 1` | 9,679,360 | 323 | |

None breaks a rule. A ledger's fault together with two calls had not finished after 249 CPU s.

I broke 34 rules, one at a time: 15 in `Fence`, 16 in `restart.rs` and 3 of the callers' duties below. The tests' searches catch 32. The other two give a guest
to a host that is off, or unheard in this era, which broke no rule in these searches. I kept both checks, since such a try is likely to be wasted.
Three more got through at first, for want of a search that reached them. They brought `--saved`, and the search with a fault of both kinds.

## What it assumes and leaves out

- A switch drops a command within a known time. No design can know that it has. A later `off` is a power cut like any other: it ends guests, and runs none twice.
- The switch is that machine's, and tells the truth. Each loss of writes begins a new era before the next write.
- The guards on cutting are one flag. Budgets, partitions, back-off and room are not modelled.
- A guest with local disks starts only where [its folder](local-disk-rules.md) lets it, and that decides about memory. The two models are not joined: to the disks, a fence is a power cut and a `no_trace`.

## The order of durable steps

Each record is a compare-and-swap that also fails if the era has changed.

**A fence**

1. Read the host's fence, and keep its `question`. Only then gather the grounds.
2. To cut: record `begin_cut`. Run `off`. Record `end_cut` once that is confirmed, or once it has failed and lapsed. A dead controller's cut lapses likewise.
3. Run `status`, and record `answer` with the question from step 1.
4. Only once `is_off`, tell the other end of each open move `no_trace`. It takes the guest back, runs it or saves it by the handoff's rules.

**A restart**

1. Read the watch, and whether every host `is_known`.
2. Then ask each of its hosts, or read that its fence `is_off`. A host bars the open move and renews its door before it says "absent". A stopped copy is "present".
3. Get a pass from the host that is to run it, by the same question.
4. Record `restart`, if the watch is unchanged since step 1 and that host `takes_guests` at the pass's boot.
5. Send the order. The host calls `admit`, and says "present" from that instant. It starts the guest in the order's run state.
6. After any failure, begin at 1.

**A stop:** the host reads the era and then the run state, and sends both. The answer says durable only once `copy` has returned true and is recorded.

**A host's return:** record `hear` with its new boot. It needs nothing else.

**A new era:** each controller records `restate_cut`. One that is recording a cut just then counts it as open. Each host renews its doors and
reports; `find_on` for its guests is recorded no later than `hear`. It sends their run states again. No earlier move is cleared.
