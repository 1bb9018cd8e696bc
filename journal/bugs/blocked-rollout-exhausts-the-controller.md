# A blocked rollout exhausted its controller

**Found by** the tester of patch nights, on 0.3.0.

**How it showed.** Eight hosts had a member of one spread group each. A rollout of them took the controller to 1.3 GiB and a
whole core, again after each restart.

**Cause.** The search for few moves bounded the arrangements that it had looked at, and not the 300 successors that each left in
its queue. It ran for each waiting host, five times a second.

**Fix.** An arrangement is queued only if it is new or reached in fewer moves, and both the queue and the moves tried are
bounded. A group that fills every domain is refused without a search. A rollout does not repeat a fruitless choice while the
planner's model has the same fingerprint.

**Test.** `core/planning/tests/bounds.rs`, which took 1,428 MiB before.

**Cost.** Among 64 guests that all differ, the search gives up after fewer arrangements. Where it could prove a refusal by trying
all, it mostly still can.
