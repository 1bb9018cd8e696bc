# Crates by role, and a state that cannot call

**Problem.** The controller was one crate of 23,000 lines. The view imported records from drains, hosts, guests and rollouts, and each of those
imported the view. Nothing kept a command from taking the view's lock, or a decision from calling a host. `engine/` held twelve crates with no order among them.

**Method.** A throw-away program parsed the crate, resolved each name to its item, and took the closure of the view, the store, the keys and the records.
An inherent `impl` must stay in its type's crate, so every `impl View` came along with what it uses. The program then rewrote the imports. It could be run
again on any commit, so bugs were fixed meanwhile, and the move is one commit.

| What went to `state`, counted on 0.4.0 | Lines of items | The controller's parts that were left in a circle |
| --- | --- | --- |
| The closure alone | 5,650 | 10 |
| Also the edits that several parts share: a guest's life, ownership, deletions, a host's intent, an attempt's record, placement | 7,250 | 0 |

We took the second. A test now fails on any circle. The order, from the bottom, is routing, guests, attempts, hosts, drains, rollouts, and the carried record.

**A wrong guess.** We expected the closure to drag `Controller` in, and to need traits to break that. It did not: decisions were already functions of the view, filed
beside their callers.

**Words.**

| Was | Is | The old word now means only |
| --- | --- | --- |
| A host's `Mark`: cordons, turns, settings, retirement | `Intent` | A host's durable step in a handoff |
| A machine's `Marks` | `Signs` | |
| `record/`, the signed entries that hosts carry | `carried/` | A value in the ledger |
| The ledger's `Recovery` | `Gathering` | Starting a lost guest again |

Stored keys and fields keep their names, such as `mark/HOST`. So do the protocol's `record` module and the manual's "signed record".

**Not done.**

- `ledger` and `etcd` are two crates. As one, `state` would depend on gRPC and TLS.
- The client's crate is still `stillpoint-http`, so that programs which use it go on building. It no longer brings the server with it.
- There is no `router` crate yet. `routing/` still reads the view, and can leave only once it has a directory of its own.
- The parts still share one `Controller`, and call each other's methods through it. The test sees imports, and not those calls.

Earlier entries of this journal name the old paths.
