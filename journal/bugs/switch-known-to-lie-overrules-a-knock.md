# A switch that was known to lie overruled a knock

**Found by** the tester of records, a model.

**How it showed.** A switch had said "off" of a host that answered, and was shown as broken. `--powered-off` was then taken for that host, although its guest had a process.

**Cause.** The check of a word read the switch itself, and ignored `has_lied`. Any "off" outranked the other signs.

**Fix.** An "off" counts only from a switch whose UUID matches, and that has not lied. Otherwise the knock decides.

**Test.** `a_switch_that_has_lied_bears_out_no_word`.

**Cost.** A true word is refused if such a switch says "off" while something answers the knock.
