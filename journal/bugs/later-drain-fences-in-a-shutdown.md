# A drain that was ordered during a shutdown held it up for ever

**Found by** the tester of patch nights, a model, before 0.4.0 was released.

**How it showed.** A host drained itself for its shutdown. `drain --avoid` then took it over, and was blocked beside an
empty host that it avoided.

**Cause.** A host took itself over from another drain only if it had no cordon of its own yet.

**Fix.** It does so whenever one of its own drains is still open. One that an operator has cancelled is not ordered
again.

**Test.** `setup::going_down::a_drain_that_is_ordered_during_a_shutdown_does_not_hold_it_up`.

**Cost.** None.
