# A second turn left no vCPUs for restarts

The tester of patch nights, a model, found this. A host died in a rollout, and its guests fitted nowhere.

**Cause.** Room for a loss was counted in memory alone.

**Fix.** vCPUs are counted too. Both are sums, which ignore how the room is divided.

**Test.** `room_for_a_loss_includes_vcpus`.

**Cost.** A fleet that is short of vCPUs has fewer hosts down at once.
