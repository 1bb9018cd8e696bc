# A recovery took the operator's word against the switch

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** A cut-off host's switch said "on", so `host fence --powered-off` was refused. `host retire` and `host recover --powered-off` passed, and the guest ran twice.

**Cause.** Fences and recoveries each had their own check of the word. Only one asked the switch, and neither knocked.

**Fix.** Both ask `find_sign_of_power` in `fencing/word.rs`. A checked switch decides. Without one, an answer at the host's address refutes the word. On
a shared machine, [its processes do](powered-off-is-taken-of-a-machine-that-answers.md). In a recovery the word may also mean "has been off". The machine's own daemon can bear that out, and `--excuse` overrules the sign.

A retirement [meets the same check](retire-gives-up-a-machine-that-is-on.md).

**Cost.** Each such recovery waits 1.5 s for the knock, and up to 5 s for a switch that does not answer.

**Tests.** `a_recovery_does_not_take_the_word_against_the_switch` and `no_word_is_taken_for_a_machine_that_answers_a_knock`, in the simulator.
