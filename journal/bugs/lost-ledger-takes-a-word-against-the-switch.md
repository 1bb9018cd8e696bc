# A lost ledger took a word against the switch

**Found by** the tester of records, a model.

**How it showed.** A host was cut off, and the ledger lost its disk. `--powered-off` was taken although the switch said "on".

**Cause.** Without the host's UUID the switch was not asked. So it was for a host that gives none or shares one, and its answer was dropped if only `identify` failed.

**Fix.** An "on" refutes a word, unless the switch is known to be another machine's.

**Test.** `a_lost_ledger_takes_no_word_against_the_switch`.

**Cost.** A wrong switch that cannot be identified bars a true word until the file is corrected.
