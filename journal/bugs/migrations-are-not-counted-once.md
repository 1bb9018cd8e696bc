# Migrations were not counted once

Found by the tester of clients, a model. A move to a host that died was never counted. One whose controller froze was
counted twice, and one whose controller died not at all.

**Cause.** It was counted when both hosts had finished, by whichever controllers thought that they oversaw it.

**Fix.** The controller that wrote the outcome counts it, and the one that wrote that both hosts had finished observes
the blackout. The ledger's conditions let only one write each. A controller knows its write by the value that the watch
shows, since a reply can be lost.

**Test.** `monitoring::a_migration_is_counted_although_its_destination_is_dead` and
`monitoring::a_migration_is_counted_once_although_its_controller_was_frozen` among the cluster tests.

**Cost.** A hash for each write of an attempt. An outcome that a controller writes just before it has to read the whole
ledger again is not counted.
