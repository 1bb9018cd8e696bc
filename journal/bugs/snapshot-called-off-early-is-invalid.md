# A snapshot that was called off before it arrived was called invalid

**Found by** the tester who checks a record of requests, a model.

**How it showed.** A resume named the request id of a snapshot that was still on its way. The snapshot then got `invalid`, for an id that another command had used.

**Cause.** The resume cannot know what will come under that id, and barred it as a pause.

**Fix.** A snapshot that meets such a bar gets `too_late`, as a pause does.

**Test.** `a_snapshot_that_is_called_off_before_it_arrives_is_too_late` in the simulator.

**Cost.** None.
