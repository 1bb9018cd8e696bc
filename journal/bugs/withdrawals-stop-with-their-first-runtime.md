# The client's withdrawals stopped with their runtime

**Found** by the tester of clients' tools, a model. A program made a tokio runtime for each job. Once one had ended with
a withdrawal owed, no later pause of that guest was withdrawn.

**Cause.** A guest with an entry in the list was taken to have a task.

**Fix.** A task that is dropped marks its guest as unattended. The next pause, withdrawal or `withdrawn` starts a task
for each such guest, on its own runtime.

**Test.** `a_withdrawal_outlives_the_runtime_that_began_it` in `engine/http/tests/server/failover.rs`.
