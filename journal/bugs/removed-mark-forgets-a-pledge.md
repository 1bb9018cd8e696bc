# A removed mark took its pledge with it

**Found by** the model that wrote the pledges, by reading, and staged in the simulator.

**How it showed.** A source pledged a commit, its mark was removed, and its daemon restarted. When the destination came back and
said `renounced`, the source took the guest back, under an outcome of `committed`.

**Cause.** The pledge was stored only in the mark's label, and a mark that is assumed has none.

**Fix.** The host's notes have it too, and an assumed mark takes it from there. The notes follow within about 0.1 s.

**Test.** `a_pledge_outlasts_its_mark_and_its_daemon`.
