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

Open.
