# A former tenant reached a guest that was relabelled in a move

The tester of clients, a model, found this. The destination was cut off from the controller, and went on honouring the old
tenant's token.

**Cause.** `guest set` waited only for the source to store the labels.

**Fix.** It succeeds only once both hosts have.

**Test.** `new_labels_are_acknowledged_only_once_both_hosts_of_a_move_have_them`.

**Cost.** During a move, a change of labels waits for the destination too, and fails while that is cut off.
