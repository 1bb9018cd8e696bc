"""Drills for "Deletion" and "Repeats" in docs/guarantees.md."""

import time

from audit.drills.drill import Drill
from audit.record import Call


def create(drill: Drill) -> Call:
    return drill.call("create", name=drill.new_id(), vcpus=2, memory="2MiB", host="host-1")


def stays_deleted(drill: Drill, made: Call) -> None:
    guest = made.reply["id"]
    drill.until("guests", "", lambda seen: all(g["id"] != guest for g in seen["guests"]))
    drill.repeat(made)
    names = [listed["name"] for listed in drill.must("guests")["guests"]]
    drill.expect("its create does not act again", made.body["name"] not in names, names)
    drill.refused("not_found", drill.call("look", guest))
    drill.refused("not_found", drill.call("migrate", guest=guest))
    drill.has_copies(guest, 0)


def refuse_migrations(drill: Drill) -> None:
    """Must come before the first fault of the control plane, which would excuse a migration."""
    for via in (drill.controller, "host-1"):
        for controller in drill.lab.names("controller"):
            guest = create(drill).reply["id"]
            drill.must("delete", guest, via)
            if (started := drill.call("migrate", "", controller, guest=guest)).ok:
                drill.outcome(started.reply["id"])
            drill.has_copies(guest, 0)


def outlive_the_ledger(drill: Drill) -> None:
    living, deleted = create(drill), create(drill)
    drill.move(living.reply["id"], "host-2")
    drill.faults.keep_disks(*drill.lab.ledger_nodes())
    drill.until("delete", deleted.reply["id"], bool)
    for kind in ("old_disk", "empty_disk"):
        drill.lose_ledger(kind)
        drill.wait_until_healed()
        stays_deleted(drill, deleted)
        again = drill.repeat(living)
        drill.expect("a repeat finds its guest", again.reply.get("id") == living.reply["id"], again)
    drill.must("delete", living.reply["id"])


def need_no_ledger(drill: Drill) -> None:
    made = create(drill)
    with drill.faults.during("kill", *drill.lab.names("controller")):
        drill.must("delete", made.reply["id"], "host-1")
        # Only the host's disk has the deletion now.
        with drill.faults.during("kill", "host-1"):
            time.sleep(0.1)
    drill.wait_until_healed()
    stays_deleted(drill, made)
