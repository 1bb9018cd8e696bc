# A token keeps only the last of two labels with one key

**Found by** the tester of clients, a model.

**How it shows.** `token create job --scope admin --label zone=a --label zone=b` exits with 0. The token is for `zone=b`
alone, and suspends a guest that has only that label.

**Cause.** `Wanted::request` in `cli/stillpoint/src/client/token.rs` collects the labels into a map, without the
`distinct_labels` that other commands use.

**Fix.** It is refused.

**Test.** `a_token_takes_no_label_twice` in `testing/system/setup/joining.rs`.

**Cost.** That refusal.
