# A repeated cordon says that an open host is cordoned

**Found by** the tester of clients, a model.

**How it shows.** Run `host cordon h1 --request-id A`, `host uncordon h1`, and the first again. It prints "h1 is cordoned"
and exits with 0, while `host list` shows no cordon.

**Cause.** `cli/stillpoint/src/client/host.rs` prints that for any success, without reading the reply's `cordoned`.
The reply would not have helped, since the controller put the ended cordon back into it. A repeated uncordon likewise hid later cordons.

**Fix.** Both replies show the host as it is, as the guarantees say. The command fails with `too_late` if its cordon has ended.

**Test.** `a_repeated_cordon_or_uncordon_shows_the_host_as_it_is`.

**Cost.** The repeat of a cordon that has ended now fails.
