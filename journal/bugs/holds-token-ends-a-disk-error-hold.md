# A `holds` token ended a VM's `disk_error` hold

**Found** by the tester of clients, a model. A backup job's token restarted a VM that had stopped on a full disk, and
nothing was logged.

**Cause.** A resume could end that kind of hold, and the check of the owner knew only pauses.

**Fix.** One function says which holds a command ends, and both use it. An administrator's resume takes the path for
another's hold, which is logged.

**Test.** `only_an_administrator_ends_the_hold_of_a_disk_error` in `core/runstate/tests/holds.rs`.

**Cost.** A VM that 0.3.0 started gets this once it has moved.
