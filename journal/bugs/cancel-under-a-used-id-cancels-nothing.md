# A cancel under the request id of an earlier resume cancelled nothing

**Found by** the tester of the clients, a model.

**How it showed.** A script gives one request id to a rollout's resume and, later, to its cancel. The cancel got 200, and the rollout went on handing out hosts.

**Cause.** A rollout remembers the ids of its pauses and resumes, and took a cancel with a resume's id for that resume's repeat.

**Fix.** A cancel is never looked up there. It needs no id, since its repeat finds the rollout ended. This costs nothing.

**Test.** `a_cancel_under_the_id_of_an_earlier_resume_cancels_the_rollout`, in the simulator.
