# A host that could reach no other held its turn for 14 minutes

**Found by.** The tester of patch nights, a model.

**How it showed.** A host with 15 guests reached its controller, but no other host. The rollout read `running` and patched nobody
else, through 152 aborted moves. With one guest it took a minute.

**Cause.** Failures were counted for each guest. Until its tenth, a try that had lasted a second passed for progress, and a try over
a dead link lasts five. Some guest was always due, so the host was also seldom idle, which it must be to give its turn back.

**Fix.** Failures are also counted for each source, in `drains/dead_ends.rs`. After ten in a row, all its guests are blockers, and it
rests for a second between single tries. A try passes for progress only once it has lasted twice as long as the last.

**Test.** `scripts::drains::cut_paths::a_host_with_many_guests_that_reaches_no_other_gives_its_turn_back`, in the simulator.

**Cost.** Once the link is back, the first copy goes alone, and shows as blocked until it lands or has lasted about 10 s. A host that
reaches only a few of many others can show as blocked until a try finds one. A new controller counts the ten again.
