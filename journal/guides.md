# Guides that begin with the common case, and run

## The problem

The guides had 25,000 words. Each fix had added a sentence for its rare case, so a new operator could not find the usual one. Tests ran the commands of two pages.

## What stayed

A guide keeps the steps of a job, and whatever could lose data if it went unsaid. A case that the program's own refusal explains is left to that refusal.
Rules that need nothing of an operator are now at the end of the entry that decided them, under "The rules as built". The old pages are in commit `a387cc64`.

## Where the commands run

| Option | |
| --- | --- |
| A lab | Not built. It has no `init`, `join` or `host.toml`, which is where a newcomer begins. |
| Emulated machines with systemd | Not built. `packaging/check-machines` has them, and takes 17 minutes. |
| One network namespace with every address | Ten pages passed. etcd refused its peers, since a connection within one namespace comes from the address that it goes to. |
| **A network and mount namespace for each machine** | All eleven pages with commands run as written, in 33 s at a load of 100. |

`testing/guides/run.py` runs each `sh` block. `ssh`, `scp`, `systemctl` and `chown` are stand-ins there, so it proves nothing about units or users.
It repeats a call that is refused as `unreachable` or `overloaded`, and supplies what the prose takes for granted, such as an image or a dead host.

## Checks of the package

The guides used to list these, which are for contributors.

| Command | Checks |
| --- | --- |
| `packaging/check-upgrade OLD NEW` | An upgrade with guests in each state, and with moves under way if the old program has failpoints |
| `packaging/check-adjacent PROGRAM` | A drain beside a build with added fields and calls |
| `packaging/check-mixed OLD NEW` | Hosts, controllers and clients of both programs side by side |
| `sudo packaging/check-systemd OLD.deb NEW.deb` | Every way to stop the daemon, and limits on memory |
| `sudo packaging/check-machines OLD.deb NEW.deb` | An upgrade, a rollout with reboots, and shutdowns, on three machines |

## Wrong guesses

- That `upgrade_ledger = "never"` could be set before an upgrade. Release 0.4.0 refuses the key, so the guide uses the environment.
- That `Westmere,+ssbd` was a fair example of a CPU. Emulation lacks that flag.
