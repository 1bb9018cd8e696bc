# A recovery that had started its guest was refused as `too_late`

**Found by** the tester who checks the record of requests, a model.

**How it showed.** The daemon was killed as the recovered guest started. The guest ran, the repeat of the request was refused for good, and the used
file stayed as a last copy.

**Cause.** Only that daemon would have noted the request and had the file deleted.

**Fix.** The keeper's claim has the request, and a generation whose count of recoveries no other claim has. A guest with that count was started by that
request. The controller answers the repeat so, and the keeper deletes the file when an audit tells it of that count.

**Test.** `a_recovery_whose_daemon_dies_as_the_guest_starts_answers_its_repeat_and_uses_up_the_copy` in the simulator.

**Cost.** One new field in a host's traces. A keeper of 0.3.0, or one that does not answer, still leaves the repeat with `too_late`.

**Tests of what stays.** `a_recovery_whose_daemon_dies_answers_its_repeat_beside_a_silent_keeper` and
`a_recovery_whose_daemon_dies_answers_its_repeat_beside_a_keeper_of_0_3`, in the simulator, are expected to fail.
