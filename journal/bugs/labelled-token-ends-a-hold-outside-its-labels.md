# A labelled token ends a hold outside its labels

**Found by** the tester of the clients, a model.

**How it showed.** A withdrawal got 403, and had ended the hold of another tenant whose token has the same name.

**Cause.** Withdrawals were checked afterwards, so that they could reach a guest that does not answer.

**Fix.** They are checked first, by the ledger's labels, which need no answer from the guest.

**Test.** `a_withdrawal_outside_a_tokens_labels_ends_no_hold`.

**Cost.** Such a withdrawal is refused by the ledger's labels, before it acts. It adds no wait.
