# One invitation admits any number of machines

**Found by** the tester of clients, a model.

**How it shows.** Join a host, start it and give it a guest. Within the hour, run `join` with the same invitation in three
other folders. Each gets a certificate as that host, for a key of its own. `docs/cli.md` says that one host can join with it;
only the route's description in `openapi.json` says otherwise.

**Cause.** `join` in `wire/server/src/joining.rs` spends only an invitation for a retired name.

Open.
