# `keys finish` takes a brief token for a lasting one's successor

**Found by** the tester of clients, a model.

**How it shows.** Make two `admin` tokens named ops, one for ever and one with `--ttl 20s`. Run `keys rotate`, and `keys
update` with the brief one. `keys finish` exits with 0 and names nothing, and the lasting token gets 401.

**Cause.** `old_tokens` in `wire/server/src/keys.rs` matches successors by name and scope, whatever their expiry.

**Fix.** A successor must last as long.

**Test.** `a_brief_token_is_no_successor_of_a_lasting_one` in `testing/system/setup/left_out.rs`.

**Cost.** `keys finish` is refused until such a token has a successor, or you add `--drop-tokens`.
