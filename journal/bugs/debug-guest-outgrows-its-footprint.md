# An idle guest of a debug build outgrew its 2 MiB

**Found** by `an_idle_guest_costs_under_5_mib_beyond_its_memory_even_after_a_move`, which was 45 KB over its limit.

**Cause.** Each process owns the program's relocated tables. With the fixes after 0.5.0, those of an incremental debug build came
to 1.76 MB. The release build of 0.5.0 has 1.02 MB.

**Fix.** Debug builds are no longer incremental, which had given 1.58 MB a little earlier. The limit is unchanged.

**Cost.** Rebuilds are slower. `CARGO_INCREMENTAL=1` undoes that, and fails this test.

**Again,** 28 KB over, when later fixes had brought the tables to 1.69 MB. Debug builds now leave out the assertions and overflow checks of other crates,
which gives 1.50 MB. Those of this project stay on, and the limit is unchanged.
