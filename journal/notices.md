# Notices that cost a rollout one wait

A notice that is given when its host's turn begins adds its length to every wave. One that is given to all at the start is hours old when the move comes.

So a rollout gives notice some waves ahead: eight at first, and then as many as the notice lasts, plus two. A host gets no turn until its notices have run, so
it holds no seat and no link meanwhile. In the simulator, 8 hosts in 4 waves of 90 s with notices of 30 s took 390 to 396 s: only the first wave waits.

Notices are only in the ledger. Losing one costs a new notice and never a move without warning, so hosts need not keep them. No clock is trusted across controllers:
a notice's age is written down each minute, and a new controller counts on from there.

A notice covers one move, and lapses, so that a warning of last night does not excuse a move tonight. A client's own `migrate` gives none, since its caller
chose the moment. A machine that is shutting down waits for none, since whatever shuts it down may not wait either.
