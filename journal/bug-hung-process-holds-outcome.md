# A hung process can hold up a move's outcome

Open, as `hung-destination-holds-outcome` and `hung-recalled-source-holds-outcome`.

A model that reviewed the changed tests found both by reading: the [pledges](pledges.md) had come with excuses in the table and
the handoff's model that were wider than their reasons. Each case takes two faults. The outcome is late, and never false.

- The source dies sealed, and the destination's process hangs at `open`. Both daemons answer, but `Decision::may_appoint` asks no
  destination whose source died stopped, since a pledge would cost a guest that can still be kept.
- The source's process hangs at `recalled`, and the destination is silent. The source could obey an abort, but `Mark::can_pledge`
  lets it pledge only at `given`.

The likely fixes are to appoint a destination at `open`, and to let a source pledge an abort at `recalled`. Both change the
handoff's rules, and no time was left to check that with the model and the simulator. Neither was tried.

The marked tests are in `core/handoff/tests/outcomes.rs`. The judges name these excuses, which go with the fix.
