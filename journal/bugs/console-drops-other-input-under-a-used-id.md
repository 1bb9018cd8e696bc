# A console drops other input under a used request id

**Found by** the tester of clients, a model.

**How it shows.** Call `POST /v1/guests/VM/console` twice under one `request_id`, with different `input`. The second gets
200, and is never typed.

**Cause.** `take_input` in `machines/qemu/src/console.rs` keeps a hash of the id alone.

**Fix.** A hash of the input travels with the id, and other input is refused.

**Test.** `a_console_refuses_other_input_under_a_used_id` in `testing/system/cluster/vms/used_ids.rs`.

**Cost.** A used id is refused with other input. A console's saved state has a new field, `inputs`, which 0.5.0 drops.
