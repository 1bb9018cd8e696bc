# A host that was passed over for a move lost its place

**Found by** the simulator's random fleets, when unrelated changes gave it other dice. One of 6,000 showed it.

**How it showed.** A rollout began while a guest moved to one of its hosts. The dry run was done, and the rollout blocked on that host.

**Cause.** The first choice passed the host over, since its guest had not landed. That counted as a refusal, and refused hosts go to the back.
At the next choice it was as good as a cordoned host, which now came first, took the last room and gave none back.
The rehearsal lands moves first, so there the host had kept its place.

**Fix.** The rehearsal and the rollout both put the first 16 hosts of their queues back in the rollout's order.

| Other option | Why not |
| --- | --- |
| Wait for all earlier moves | One slow move would hold up every host. |
| Send no host to the back | In a large fleet, each choice would plan for the same refused hosts first. |
| Send none there while earlier moves go on | The rehearsal would still send back those that lack room, so the orders would differ. |

**Test.** `a_host_that_was_passed_over_for_a_move_keeps_its_place`, whose fleet is written out and not drawn.

**What is left.** While more than 16 hosts wait, refusals still decide which are compared. And a choice does not look ahead
once earlier moves have landed, so hosts that return in another order can still change the outcome.
