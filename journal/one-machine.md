# Telling a reboot from a second machine

A daemon reports under a known name, and has none of that host's guests. Either the machine rebooted and they
are lost, or this is another machine and they still run. 0.2.1 always assumed the first, and so ended in "safe to
reboot" over running guests. The options below were reasoned about, and only the last was built.

| Identity | Trouble |
| --- | --- |
| `/etc/machine-id` | Clones share it, and a machine that boots from the network draws a new one each time. |
| An id in the data folder | A lost folder is a promised case, and an image can carry the folder. |
| The firmware's UUID | Only root can read it, and the machine that this was built on has none. |
| The kernel's boot id | It proves that nothing rebooted, and says nothing once something has. |
| Asking the old address | A stopped daemon does not answer, and its guests run on. |
| **The boot id, then four marks of which one may change** | Two honest changes in one reboot of a loaded host need a retirement. |

Each promised case changes at most one of address, machine id, folder and network cards. A clone changes its
address and its cards, and a reinstall its machine id and its folder. The folder's mark includes the inode of its
file, so a copy of the files counts as another folder.

The first sketch called the old address, kept claimants in memory and needed a task to expire them. The ledger
already says whether the host is silent, and a heartbeat whether its sender has guests. So the rule became one
function of the record and the heartbeat, which any controller can run. Only a second machine with guests is
written down. An empty one endangers nothing once it is refused, and so needs no expiry.

When both machines have guests, the name passes to the second as soon as the first is empty, and one drain empties
both. The record is then marked unaudited. Otherwise it would look vacant until the audit, and the first machine
would take it back.

The rule as first written stranded guests under a ledger restored from before a machine was replaced: the dead
machine kept the name, and retiring it would not have let the living one in. Only a machine that once had the name can
have guests, so an unaudited record now yields to one, unless it was seen beside the recorded machine.

## A retired name

The first plan let a heartbeat end a retirement if its marks differed from the retired machine's. That fails three
ways: a ledger of 0.2.1 has no marks, a lost ledger forgets them, and in a lab all hosts share most of them.
Certificates have generations, whose revocations already outlive the ledger and are checked by every node. So an
invitation made after the retirement revokes the old generation when it is used, and then ends the retirement.

## A renamed machine

Guests under another name in the process table prove nothing, since a lab has dozens of hosts on one machine. The
folder's mark catches a rename that keeps the folder. For an unmarked or emptied folder, the daemon lists the other
names that it sees, and the controller refuses it if one of them has guests and had this address. A rename with a
new folder and a new address at once looks exactly like a lab, and is not caught.

## The rules as built: one name, one machine

A daemon that sees the same guests as the last one, because the machine has not rebooted, is the same host
whatever else has changed. After a reboot, controllers compare four marks:

- the address that it advertises;
- `/etc/machine-id`;
- its data folder;
- the addresses of its physical network cards.

If at most one has changed and the old daemon has stopped, it is the same machine, and the guests that it no
longer has are `lost`. So a reboot may come with a new address or an empty folder, but a clone of the machine's
image is another machine. A machine with no physical card differs from its clone only in its address, so it must keep that. To change more, drain the host first.

| Another machine reports under the name, and | Then |
| --- | --- |
| the host has guests, or may have | It is refused, and its log says why. Give it a name of its own, or retire the dead one. |
| the host is known to be empty | It gets the name once the old daemon has stopped. |
| it has guests itself | It is refused, and the host has the problem `second_machine`. Keep both daemons running, and drain the host: the name passes to the second when the first is empty. If the second is gone for good, retire the drained host and join it again. |

Hosts carry which machine has each name, and give that back to a ledger that has lost it. So does each controller's `hosts.json`, for up to 1,024 names.
If neither can, the first machine to report has the name, and can be called safe, until a carrier returns. Otherwise a ledger that has not heard from that machine
believes another only if it has guests, or the host was drained. One from before 0.3.0 also believes a machine that has the old address. A clone that keeps the data folder and takes
over the address of a host that is cut off looks like a reboot, so leave the data folder out of images.
