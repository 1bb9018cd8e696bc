# A duration of a day or more broke the API's schema

**Found by.** The fuzzer of the API, in CI.

**How it showed.** A guest's `max_blackout` was shown as `1month 6days 9h …`, which the OpenAPI pattern forbids.

**Cause.** Durations were written with all of `humantime`'s units.

**Fix.** Whole days are written as `d`.

**Test.** `units::tests::a_long_duration_is_written_in_the_units_of_the_api`.
