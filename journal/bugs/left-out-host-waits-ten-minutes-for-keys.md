# A host that was left out of a rotation waits minutes for its keys

**Found by** the tester of clients, a model.

**How it shows.** Stop h1, and run `keys rotate --without h1`. Start it with a read-only identity folder, wait until it logs
that its keys were not renewed, and make the folder writable. After 90 s it still refuses new tokens. `docs/keys.md` promises
a minute.

**Cause.** `repeat` in `wire/keys/src/upkeep.rs` rests for 5 to 10 minutes after a refusal that is not retryable.

**Fix.** It asks again within a minute after any refusal.

**Test.** None in the suite, since it would wait for a minute. The tester's script shows it.

**Cost.** A host that is refused asks once a minute, where it asked every 5 to 10.
