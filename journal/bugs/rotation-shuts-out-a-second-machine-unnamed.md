# A rotation shuts out a second machine without naming it

**Found by** the tester of clients, a model.

**How it shows.** Stop the daemon of h1, which has a guest. Empty the ledger and remove the controller's `hosts.json`. Join
another machine as h1, with its own network namespace and boot id, and give it a guest. Join h2, and start the first daemon,
so that h1 shows `second_machine`. `keys rotate` advises `host excuse`. After that, `rotate` and `finish` exit with 0. A
drain then never gets the refused machine's guest, even once the other daemon has stopped. Without the rotation it does.

**Cause.** `all_nodes` in `control/controller/src/roster.rs` lists one machine for each name.

**Fix.** [`finish` names it](rotation-lets-a-retired-hosts-copy-run-for-good.md), by its address.

**Test.** Only the tester's script has a second machine.

**Cost.** `keys finish` stops for such a machine until you leave it out.
