# Taking back a late seal

**Problem.** With [repeated final pauses](outlasting-stalls.md), 14 of 19 aborts in the harshest run came after the seal. Each threw its copy away.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Let the guest stand until the destination answers | It gives up the blackout limit. |
| Verify memory first, then send state and go together | It saves a round trip, but a VM's load would lie outside the limit. A destination that is cut off before ready would make the guest wait, where today it runs on. |
| Send a draft of the state, and seal only after ready | A source that dies before ready would lose its guest, where today it is revived. |
| A new attempt that inherits the pages | It needs the same work on the destination, and the controllers' help too. A client's `migrate` would still abort. |
| Numbered seals in every word | Nodes of 0.5.1 drop the number, and their ledger would keep a stale mark for good. |
| **Marks that go back while nobody has been told of them** | |

## The rule

Both marks return to `open`. That is safe since no word outside the page stream shows it, so the ledger and its format are unchanged.

- A living source says `open` for `frozen`. That is what a late word would have said.
- A destination that has said `ready` outside the page stream stands by it, and the attempt aborts as before.
- The source's process makes the mark `open` itself, as it runs on. A death before that still revives the guest, and one after it has the destination save its stale copy.
- The source seals again only after the destination has confirmed that its process has forgotten the state. On the page stream each ready has a number, since several streams carry it.
- The seal is taken back at nine tenths of the limit, so that the guest goes on within it. The last try has the whole limit.
- The whole handoff counts as the source's own cost. So one that is always as slow ends at the fourth try.

**A VM's destination** cannot load a second state over the first: QEMU leaves out what has its default, so old values would stay. Its supervisor reads the pages out, starts a fresh QEMU and writes them in.
That takes the VM's memory twice for a moment, and is refused if the host lacks it. Each page is checked against its hash on the way, and the source sends again those that the load has changed. Only KVM should change any, so the test does it by hand.

## Local disks

They were left out at first, since their side stream ended with the seal. [That aborted moves](bugs/late-seal-aborts-a-move-with-local-disks.md) on a machine that stalls.

| Option | Why not |
| --- | --- |
| Seal such a guest only with more time to spare | No margin foresees a stall that begins after the seal. Not built. |
| Keep the destination's pipe open, and mark the seal within it | The source's process would have to know whether its state was ever sent. Not built. |
| **Hold the stream at the source, and give the destination a new pipe** | |

- The source's daemon sends nothing that was written after the last pages, until the copy goes on. So the destination's files go with the state that it has, for as long as it has that.
- A ready destination has flushed its files, and they are still named `.incoming`. The fresh QEMU opens them as a retry's would.
- The digest of the extents runs on through all pipes, so the next seal proves those of the earlier ones too.
- No name or note changes: the source's files stay `.leaving`, as after a pause that was lifted.

| `stillpoint-sim disks` with | States |
| --- | --- |
| `--reopenings 1` | 61,264 |
| `--reopenings 2` | 105,653 |
| `--reopenings 1 --faults 2` | 419,652 |
| `--reopenings 1 --rollbacks 1 --ledger-faults 1` | 550,027 |

The search with a rollback first failed: saved memory resumed over other disks. The model had let a source seal again although its destination had saved the first state, and never confirmed that it forgot it.
The daemon waits for that confirmation, and the model now does too. So that wait guards the disks as well as the memory.

Of 1,000 seeds with local disks, two seal a guest again. None failed.

## What still aborts

- A node or a guest of 0.5.1. The destination is asked in the greeting, and an old process refuses the order. Neither fallback has a test of its own.
- A stall of over 0.5 s after ready, when the destination renounces, or of over 1 s on the source, whose process then takes the guest back by itself.

## Checks

| `stillpoint-sim handoff --reopenings 1` with | States |
| --- | --- |
| `--ledger` | 875,995 |
| `--faults 2` | 192,038 |
| `--commands 2` | 1,508,609 |
| `--ledger --faults 0 --ledger-faults 1` | 646,768 |

Its first run found a pledged destination that saved a stale state, and was not recovered unasked. That is right, but the model had not known that a guest can go on within an attempt. It now also demands that no such copy counts as the latest.

A second reader found what the model lacks. A source that was called off during a hung seal waited for a reopening that could not come. And a death just after reopening read `lost` while the destination was still saving, so that source now marks `kept`.
If its daemon dies then too, the move still reads `lost`, and the save is made all the same. A destination whose daemon goes back to 0.5.1 just then keeps its copy until it is upgraded again.

| Planted bug | Caught by |
| --- | --- |
| `old-ready-counts` | The model: the last whole copy is ended |
| `void-seal-is-revived` | The model: a copy runs from an old state |
| `seal-is-said` | The model: it does not settle |
| `said-ready-is-reopened` | Only the model with a ledger: one host's word gives no outcome |
| `lost-pages-stay-lost` | The simulator with devices, at seed 70 |

Of 1,000 plain seeds, 68 take a seal back and 36 have a destination forget its state.

## Figures

Six sources drain 36 guests, and five of the six destinations share a core with 96 busy threads. Development builds in turn on four cores of a busy machine, without priorities. Each run was ended after 70 s.

| Seeds 1 and 2 | Aborts in the wait for ready | Other aborts | Guests moved |
| --- | --- | --- | --- |
| Before | 6, 13 | 2, 1 | 33, 34 |
| After | 0, 1 | 8, 2 | **25**, 35 |

So those aborts go, but **that drain is no quicker.** An abort also let the drain choose another destination, and began a new budget of stops. A move now stays with a hopeless destination until its rounds or its link give up.
