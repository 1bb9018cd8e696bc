# A rerun of a pause ended the hold that the first run was given

**Found** by the tester of clients, a model. `guest pause --request-id X` succeeded. The same command, run again, lost
its reply. The guest then ran, and the closing resume said that the hold had lasted.

**Cause.** The client withdrew a pause of unknown outcome by its request id, which ends the hold whoever was told of it.
Daemons withdraw one delivery, for this very reason.

**Fix.** Under a request id that the caller chose, each trip of the client carries a new `try_id`. The server hashes it
with the token's name and the request id into the delivery id, and `resume` with that `try_id` is the daemons' own
withdrawal. So it works on guests of every release. Trips cannot share one id: a daemon withdraws its failed delivery,
and would end the hold that another trip was given. It is a key in the body and not a header, so that a server of 0.3.0
refuses it, and cannot take a hold under another id that a later withdrawal would miss. An id that the client made
itself is still withdrawn whole.

**Test.** `a_rerun_that_fails_leaves_the_hold_that_was_granted` and `only_its_own_caller_can_withdraw_a_try` in
`engine/http/tests/server/reruns.rs`; the `Rerunner` of the authority's model.

**Cost.** Against a server of 0.3.0 such a pause takes a second round trip. If its outcome is then unknown, the client
cannot withdraw it safely, and says so instead.
