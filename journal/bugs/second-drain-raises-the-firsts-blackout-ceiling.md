# A second drain raised the first's ceiling

The tester of patch nights, a model, found this. A guest was stopped for 1.5 s, though the first drain allowed 100 ms.

**Cause.** Two drains with the same `if_stuck` counted as equally gentle.

**Fix.** Their ceilings are compared, unless both allow a pause.

**Test.** `a_drain_with_a_higher_ceiling_is_not_as_gentle`.

**Cost.** Such a second drain no longer counts as equally gentle. No field is new.
