# A recovery took the operator's word against the switch

**Found by** the tester of leads, a model, on 0.5.0.

**How it showed.** A cut-off host's switch said "on", so `host fence --powered-off` was refused. `host retire` and `host recover --powered-off` passed, and the guest ran twice.

**Cause.** Fences and recoveries each had their own check of the word. Only one asked the switch, and neither knocked.

**Fix.** Both ask `find_sign_of_power` in `fencing/word.rs`. A checked switch decides. Without one, an answer at the host's address refutes the word, unless that
address is a loopback one or another host's too. In a recovery the word may also mean "has been off". The machine's own daemon can bear that out, and `--excuse` overrules the sign.

A retirement is not checked so. It claims nothing about power, and the manual has operators retire machines that are on, after a drain or a reinstall.

**Cost.** Each such recovery waits 1.5 s for the knock, and up to 5 s for a switch that does not answer.

**Tests.** `a_recovery_does_not_take_the_word_against_the_switch` and `no_word_is_taken_for_a_machine_that_answers_a_knock`, in the simulator.
