# A dry run overlooked etcd's majority

**Found by.** The tester of patch nights and monitoring, a model.

**How it showed.** With one member down, it found no blocker for another member's host. With all up, it put the three
hosts in one wave.

**Cause.** It never listed the members.

**Fix.** Dry runs of drains and rollouts ask the rule that the real run asks, and a rehearsal keeps no more members down
than can be spared.

**Test.** `cluster::drain_faults::a_dry_run_keeps_the_ledgers_majority`.

**Cost.** A dry run lists etcd's members, which takes up to a second while one is down.
