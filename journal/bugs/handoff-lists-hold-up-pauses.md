# Readers of the handoffs held up pauses

**Found by** the tester of the core, a model. Beside 800 readers of a host with 1,024 marks, pauses took over 2 s.

**Cause.** For each mark the list scanned all the others, and it never yielded its worker.

**Fix.** Whether a guest has gone on is stored with each mark. The list takes a turn like other long lists, and is encoded off the
workers.

**Test.** `readers_of_many_marks_hold_up_no_pause`.
