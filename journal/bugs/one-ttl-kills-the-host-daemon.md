# One `ttl` ended a host's daemon

**Found** by the tester of clients, a model. A pause with `"ttl": "18446744073709551615s 1000000000ns"` and a `holds`
token made the daemon exit with 101.

**Cause.** `humantime` panics on that sum, and a host's daemon ended on any panic.

**Fix.** Durations are summed here, with saturation, and the library is asked only what a unit is worth. The tasks of an
API connection and of its requests are marked, and a panic in one is logged and costs only that call, which gets
`unreachable`. Any other panic still ends the daemon. The parsers of sizes, rates, deadlines and `until` were read: they
saturate or return errors.

**Test.** `a_duration_reads_back_as_it_is_written_and_no_sum_overflows` in `units.rs`,
`bad_input_is_named_and_changes_nothing` and `a_panic_costs_only_its_own_call` in the server's tests, and
`a_panic_ends_the_daemon_unless_it_is_inside_a_request` in `runtime.rs`.
