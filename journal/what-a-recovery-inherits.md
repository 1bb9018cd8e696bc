# What a recovery inherits

**Problem.** Seven finds lost an acknowledged command of a guest that kept its id. A restart, a saved copy and a controller's reminder each knew only some kinds of command.

**The rule.** The controller builds one `Stops` from the keepers' copies, and `with_reminders` adds what only it knows. `Authority::inheriting` applies that, to a fresh boot and to saved memory alike.

| Command | In a keeper's copy | If only a controller knows it |
| --- | --- | --- |
| A lasting stop | It stands. | The hold of doubt |
| A timed pause or renewal | It stands, and is broken if the guest may have run. | The hold of doubt, if its ttl is over 2 s |
| A resume, a wake, or a start that names its shutdown | The stop is gone. | It is sent again. |
| Another start, or a reboot | Halts are gone, and older memory is rebooted. | The same |

**What was dropped.**

- Sending a start again, as an end is. A successor refuses it as `too_old`, and if it did not, it could undo a later shutdown. The reminder has the stamp instead, and ends only older halts.
- Finding a reboot among the ids that a copy already has. Those do not say which of four commands they were.
- Pausing the successor when a reminder arrives late. The guest has run by then. If neither other hosts nor the ledger have the command, only a refusal is true.
- Holding every guest whose host dies while a controller is away. That would pause far more guests than it saves.
- Refusing commands once 256 reminders wait. A cluster of two with one host down would take 128 pauses, and then none.

A pause of at most 2 s has no reminder. Waiting for the ledger would use up its time, and no fence or reboot is that quick. If only the guest's process dies, its own host knows the hold.
