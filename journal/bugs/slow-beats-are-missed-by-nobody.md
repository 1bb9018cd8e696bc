# A controller whose beats took about a second kept its work

**Found** by a model that was fixing holds, when a script of the simulator met it by chance.

**How it showed.** With each of its writes delayed by 1.05 s, a controller was set aside after 4.6 s, and not within 2 s.

**Cause.** The others looked for 1.1 s of silence only at their own beats, twice a second. A silence of up to 1.6 s could
pass its limit and end between two looks. The slow one then needed three beats to judge itself, and a fourth to say so.

**Fix.** A controller also looks at the moment when the quietest of the others reaches the limit.

**Test.** `sickness::work_leaves_a_controller_whose_every_beat_takes_about_a_second` in the simulator.

**Cost.** A single write that is 0.6 s late now always costs a controller its share for 2 s. Before, that was a matter of luck.

**Rejected.** Judging itself by time and not by beats. If the ledger is slow for all, the others need two beats to say so.
