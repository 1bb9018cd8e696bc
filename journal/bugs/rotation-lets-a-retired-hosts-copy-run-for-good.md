# A rotation let a retired host's copy run for good

**Found** by the tester of leads, a model. A cut-off host was retired, its guest recovered, and the keys rotated. Once the
path mended, nobody could have it pause its copy.

**Cause.** `keys finish` looked only at hosts in service.

**Fix.** It refuses for each machine that was retired undrained and has not been seen empty, and for a second machine under a
host's name, until `--without` names them. An earlier `--powered-off` does not count, since this is the guard against a false
one.

**Test.** `finish_names_a_retired_host_that_may_run_guests_and_no_other` in `testing/system/setup/left_out.rs`. No test has a
second machine.

**Cost.** A host that died with guests must be named at each later rotation.
