# A failed pause held its guest for ever after its controller restarted

**Found** by reading the documents, and shown by the tester of histories, a model. A controller was cut off from
everything during a pause, answered `unreachable`, and was restarted. With every node well again, the guest stayed
paused.

**Cause.** A controller stored withdrawals only in the ledger, which was behind the same cut.

**Fix.** It also writes each to its data folder, as a host does, and takes them up when it starts. It still tries the
ledger, and still warns the caller if that fails, since a disk helps only if its machine returns. A daemon also gave a
withdrawal up after a day of any final refusal. Now only a day of `not_found` does that: a lost guest can be recovered
with its holds.

**Test.** `a_controllers_withdrawal_outlives_it_even_if_the_ledger_never_had_it`, a script of the simulator.

**Cost.** One small synced file for each pause of unknown outcome.
