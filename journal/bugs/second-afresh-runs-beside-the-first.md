# A second boot afresh ran beside the first

**Found by** the tester of membership and trust, a model.

**How it showed.** A host was cut off while it started a lost guest's successor, and was retired. The same recovery, run again,
asked for no word about that host, and both successors ran.

**Cause.** The retirement noted the successor's id, whose record it then dropped. A recovery asks about the lost guest's id.

**Fix.** A retirement also notes the guest that each of the host's guests replaces.

**Test.** `tests::retirees::a_machine_that_was_booting_a_guest_afresh_may_run_that_guest`.

**Cost.** The second recovery needs `--powered-off` for that host.
