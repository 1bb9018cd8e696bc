# Commands go by a directory, not by the view

## The problem

A pause took the view's lock five times, so a long reader and a waiting writer stopped every command. A profile of a drain had
the median pause at 3 ms with one controller and 130 ms with eight. A view that lagged also added a question to every command.

## Options

Only the last was built.

| Option | Trouble |
| --- | --- |
| A cache that misses fill | Most guests of a large fleet are paused once, so most pauses would miss. |
| A copy of the view for readers | It doubles the memory, and a retirement must still reach it in time. |
| A table that is filled whole when the ledger is read | Seconds under the write lock. |
| A sharded table, filled at each change, and in slices after the ledger is read | Until a guest is listed, it takes the slow path. |

The directory lists only living guests. So it cannot say `lost` or `not_found`, and a hint that is missing costs only time. That lets a name
be kept as a hash, with the guest's entry to confirm it. Changes reach it before anybody is told of their revision. The store used to wake its
waiters first, which was harmless while every reader needed its lock.

Hosts are listed at once, with the rank of their entries. So a controller that lags asks the others about a retirement without the view, and
they answer without theirs. Retirements are noted at the same place, and no longer by a walk over the fleet each second.

## Measured

`cargo run -p stillpoint-router --example directory`, once, in the test profile on a machine at a load of 66: 1,500,000 guests on 100,000 hosts take
180 MiB, and 2.2 µs each to list or to find by name.

`scripts/pause_budget.rs` in the simulator holds a pause and its resume to two calls and no look at the view; and to three calls while the view lags.

## Wrong guesses

- *A host that says it judges tokens need never be asked first.* A script in which a host skips the token took a revoked one. An old view can
  also miss a downgrade. So the question is skipped only for the listed host, by a view that is under 5 s old.
- *A pause can skip it too.* A pause that is let in earns its token the right to withdraw it, even after a revocation.
