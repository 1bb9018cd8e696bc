# A rollout missed a loss while a controller was down

**Found by** the tester of patch nights, a model.

**How it showed.** A guest with `on-failure` died together with the controller that tended its host's rollout. Another controller
restarted the guest, and the rollout later exited with 0. Drains did the same.

**Cause.** A loss reached the order's record only if its own controller looked while the guest was lost.

**Fix.** The store looks at every finished edit. If that ends a loss, by a restart, a recovery or a deletion, it adds the loss to
the records that lack it, in the same transaction. A loss that still lasts is read from the view, as before. Noting it at its
beginning would count guests that are only missing for a moment after the ledger has restarted.

**Test.** `a_loss_is_named_although_it_has_ended_before_the_drain_was_tended`.

**Second fix.** The order cannot be written while the ledger is still gathering, or if the transaction has no room, and 0.5.1 dropped the loss then.
Now the guest's own record keeps it until the order has it, and reports read both. Making the write wait was the other way, but audits end
losses too, and the gathering waits for them. The tests are `a_loss_is_named_although_it_has_ended_while_the_ledger_gathered`, and its twin for a full transaction.

**Cost.** Every edit is looked at, and one that ends a loss can write more records. Not timed.
