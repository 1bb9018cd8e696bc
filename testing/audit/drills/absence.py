"""Drills for "Absence" in docs/guarantees.md, on a ledger that is wiped."""

import time

from audit.drills.drill import Drill

# A healthy host may take this long to send its next heartbeat.
HEARTBEAT_S = 1.0


def waits_for_a_host(drill: Drill) -> None:
    made = drill.call("create", name=drill.new_id(), vcpus=2, memory="2MiB", host="host-2")
    guest = made.reply["id"]
    snapshot = drill.must("snapshot", guest)["id"]
    drill.must("snapshots")
    drill.expect("a host that answers is not retired", not drill.call("retire", "host-2").ok)
    with drill.faults.during("kill", "host-2"):
        drill.lose_ledger()
        drill.until("hosts", "", lambda seen: seen.get("awaited") == ["host-2"])
        for via in drill.lab.names("controller"):
            drill.refused("unreachable", drill.call("look", guest, via), "host-2")
        drill.refused("unreachable", drill.call("restore", snapshot, name=drill.new_id()))
        drill.refused("unreachable", drill.repeat(made))
        unlisted = [it["host"] for it in drill.must("snapshots")["unlisted"]]
        drill.expect("a list of snapshots names the host", unlisted == ["host-2"], unlisted)
        drill.must("delete", drill.create("host-0"))
        drill.must("excuse", "host-2")
        drill.refused("unreachable", drill.call("look", guest), "host-2")
        drill.refused("not_found", drill.call("look", drill.new_id()))
    drill.wait_until_healed()
    drill.is_running(guest)
    drill.expect("a repeat finds it", drill.repeat(made).reply.get("id") == guest)
    drill.must("delete_snapshot", snapshot)
    drill.must("snapshots")
    drill.must("delete", guest)


def outlasts_an_empty_host(drill: Drill) -> None:
    """The first host to report has lost its disk too, so it knows of no other."""
    guest = drill.create("host-1")
    with drill.faults.during("freeze_daemon", *drill.lab.names("host")[1:]):
        with (
            drill.faults.during("empty_disk", *drill.lab.ledger_nodes()),
            drill.faults.during("empty_disk", "host-0"),
        ):
            drill.client.forget_connections()
        thaw = time.monotonic() + HEARTBEAT_S
        while time.monotonic() < thaw:
            look = drill.call("look", guest)
            drill.expect("a living guest is not denied", look.code != "not_found", look)
            time.sleep(0.02)
    drill.wait_until_healed()
    drill.until("delete", guest, bool)
