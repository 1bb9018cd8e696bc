# A call-off ended the only copy of the memory

**Found by** the tester of leads, a model. A cancel or a controller's restart came while the state of a dead, sealed source was on
its way. The destination dropped its pages.

**Cause.** An `open` destination obeyed any call-off. From the other side, a source stopped sending when it marked `recalled`,
though its process might hang and then die.

**Fix.** A destination that has seen a final pause is `Filled`. It ignores call-offs, silence and its deadline, asks the source,
and drops its pages only once that says that no state will come. A source sends until its mark is final. The model now counts
pages and a state on its way as a last copy.

**Test.** `a_call_off_does_not_end_the_pages_of_a_source_that_died_sealed` and
`a_source_that_hangs_sealed_past_its_limit_still_sends_its_state`.

**Cost.** If the source falls silent after a final pause has begun, the destination keeps its room until that host is back or
retired, and the abort comes at the deadline and not at once. A destination of 0.3.0 still drops its pages.
