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

**Test.** `no_repeat_acts_after_its_undoing_or_a_lost_ledger_and_other_terms_are_refused` changes the fields of 15 routes one by one. Another test fails for a route or field that its list lacks.

An invitation now has [a receipt](repeated-invite-lets-a-revoked-host-back.md), as `an_invitations_id_is_refused_with_other_addresses` shows.

**Open** for snapshots. A repeat is answered from the file, which has no place for terms. `a_snapshots_id_is_refused_with_another_max_hold` is expected to fail.
