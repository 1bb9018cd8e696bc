# Five routes take a used request id with other terms

**Found by** the tester of clients, a model.

**How it shows.** Call each of these, and again under the same id with the change. All get 200, where an id with another
change must be refused.

- A snapshot, with another `max_hold`.
- A migration, with another `max_blackout` and `deadline`.
- An uncordon, with `force`, while another token's cordon stands.
- A rollout's resume, with another `max_failures`.
- An invitation, with other addresses.

**Cause.** Each compares some fields by hand, or none: see `record_order` in `attempts/api.rs`, `end` in `hosts/cordons.rs`
and `steer` in `rollouts/api.rs`, all under `control/controller/src`.

**Fix.** An uncordon's and a resume's receipts have their terms. A migration's id is refused with a limit that cannot have given the move its own.

**Test.** The tests in `no_repeat_acts_on` change the fields of every mutating route one by one, but for those that it lists as free. Another test fails for a route or field that its list lacks.

An invitation now has [a receipt](repeated-invite-lets-a-revoked-host-back.md), as `an_invitations_id_is_refused_with_other_addresses` shows.

A snapshot's file has no place for terms, so its guest keeps a receipt with the `max_hold`. That costs one more call to the guest, after the hold. A host whose own API is asked after the guest has left cannot compare it.
The walk also found that a rollout's `finish` ignored its id. It now has a receipt with its `ok`.

A shutdown's `timeout` has a receipt of its own, since earlier releases would take another fingerprint for a reused id. So a shutdown under a caller's id takes two of the guest's 32,768
receipts. `a_shutdowns_id_is_refused_with_another_timeout` shows it.

**Cost.** That call and those receipts, and a used id is refused with other terms. An uncordon's receipt has a new field, `forced`.
