# A guest circled among five unreachable hosts

**Found by** the tester of patch nights, a model.

**How it showed.** A source could not reach five empty hosts. Its drain tried them in turn for ever, and was blocked beside a host that would have done.

**Cause.** Only a guest's last four destinations were remembered, so the fifth ranked first again.

**Fix.** All are remembered, until the planner has to repeat one. Each then gets another turn.

**Test.** `a_drain_tries_every_destination_however_many_it_cannot_reach` in the simulator.

**Cost.** Nothing is learnt of a rack, so each of its hosts costs a try, and a wait of up to 30 s.
