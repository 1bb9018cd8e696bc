# Dropped tokens used up the limit on tokens

**Found** by the tester of clients, a model. With 700 lasting tokens, the second rotation could not make all their
successors.

**Cause.** Only revoked and expired records made room.

**Fix.** So do those whose key was dropped.

**Test.** `tokens_whose_key_was_dropped_make_room` in `control/state/src/tokens/book.rs`.

**Cost.** None known. It only removes a refusal.
