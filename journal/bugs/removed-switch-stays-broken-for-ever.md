# A removed switch stayed broken for ever

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A broken switch was taken out of the file, and its alert went on.

**Cause.** Only a test of the switch could end its trouble.

**Fix.** The background tests, and the questions about a silent host, end it if there is no switch. That a switch has lied is kept, in case it is put back.

**Test.** `a_switch_that_is_taken_out_of_the_file_is_no_longer_broken`, on a lab with the real agent.

**Cost.** None known. No field or refusal is new.
