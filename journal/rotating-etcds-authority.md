# Rotating etcd's authority

etcd admits anybody whom its authority has signed, and every controller's folder has that authority's key. So after
[a rotation](key-rotation.md), an old folder still read and wrote the ledger. The cure can stop the ledger, and had to meet three terms:
it can be interrupted and repeated anywhere, it never takes etcd's majority, and it is refused while a node of 0.5.1 could not follow.

## Options

Only the last of each table was built. The others were reasoned about, unless they give a result.

| How to shut the folder out | Trouble |
| --- | --- |
| Replace the trusted authority under a running etcd | etcd 3.4.23 went on admitting the old one's client. |
| Revoke the old certificates, or use etcd's own users | The old folder signs itself a new certificate under any name. |
| Stop all members, and swap their files | The ledger stops, and a crash halfway leaves members that refuse each other. |
| **Trust the new one, sign with it, drop the old: a rolling restart for each** | Nine restarts on three members, each with an election. |

| How a member learns of it | Trouble |
| --- | --- |
| A port on each supervisor, and the nodes' keyring | Existing members would need new files and a new opening in the firewall. |
| The controller certifies the key that it sees in a handshake | A backup of a machine with both roles has that key, and the new certificate is public. |
| **An order and reports in etcd, without secrets; each member makes a new key** | Whoever writes etcd before the end can give orders. Such a thief could already give nodes a keyring. |

| Who may restart | Trouble |
| --- | --- |
| The controller names each in turn | Two controllers can name two. |
| Members go in the order of their ids | A new order makes the first due while the second is stopping. |
| **A lock in etcd, and a check of all others after taking it** | A holder that dies keeps the lock, which is right: nobody else may go then. |

## Why it can stop anywhere

The authorities are part of the controllers' keyring, and merge as it does, by union and maximum. A mark is raised only once every controller has
stored the step before, and every member *runs* with it. So a mark is safe wherever and whenever it arrives, and any two parties accept each other.
`enforced` is raised last, and is what `keys show` goes by.

A member has no state but its TLS files. `ca.pem` has each authority's id in a comment, so an order that an old disk brings back cannot restore a dropped one,
and an operator who replaces the files replaces the state. It never drops the authority of its own certificate.

etcd comes after the nodes' old keys are dropped. A controller that was left out can then not fetch the new secret, and a dead member does not keep hosts' old keys alive.
The members' roll call comes before everything, so a refusal has changed nothing. No member can be left out: it would return with the data and the old authority.

A host that was called safe to reboot may take its member down at any moment. The controller looks for one twice a second, and withdraws its order.

## Figures

On one loaded machine, in a debug build, `finish` took 36 s with three members of etcd 3.4.23, two controllers and one host.
With the released 0.5.1 as a controller, and then as a member, it refused and named each. A host of 0.5.1 followed.
A member and a controller that were put back to 0.5.1 afterwards served.

## The key that signs the record is not rotated

An old folder can still sign [the record](signed-record.md), and moves' tickets. Only a host with a current certificate can hand those in.
A successor needs all of these, or a lost ledger would recover less than it does today:

- Every host's entries are signed anew before the old key goes, also those of a host that was left out or returns on an old disk. Digests do not cover signatures, so nothing would notice those.
- A controller that is restored from before the rotation must verify the new signatures, or it drops every cordon and revocation as forged.
  Each key could endorse its successor, with that chain in each signature.
- The ticket by which a guest arrived lies in its label. Hosts have no call that replaces it, and without it a ledger on an old disk has no proof of the move.

**Tests.** `testing/system/setup/etcd_keys.rs` runs real members: with one down, one frozen, one killed in the middle, and every daemon killed in each step.
