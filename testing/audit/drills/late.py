"""The drills for "Late calls" in docs/guarantees.md."""

import time
from contextlib import ExitStack

from audit.drills.drill import Drill, host_in
from audit.record import Json
from audit.rules.holds import LATE_LIMIT_S


def commands_expire(drill: Drill) -> None:
    """A wake waits in a frozen daemon's socket and, given a network, another behind a cut."""
    faults = {"host-0": "freeze_daemon", "host-1": "deafen"}
    faults = {host: kind for host, kind in faults.items() if drill.faults.can(kind)}
    guests = [drill.create(host) for host in faults]
    epochs = [drill.must("suspend", guest)["epoch"] for guest in guests]
    for guest in guests:
        drill.must("look", guest)
    with ExitStack() as stack:
        for (host, kind), guest, epoch in zip(faults.items(), guests, epochs, strict=True):
            stack.enter_context(drill.faults.during(kind, host))
            drill.refused("unreachable", drill.call("wake", guest, epoch=epoch))
        time.sleep(LATE_LIMIT_S)
    drill.wait_until_healed()
    for guest in guests:
        drill.until("look", guest, bool)
    time.sleep(1)  # For whatever TCP still sends again.
    for guest in guests:
        drill.expect("it sleeps on", drill.must("look", guest)["state"] == "suspended")
        drill.must("delete", guest)


def deadlines_are_kept(drill: Drill) -> None:
    """Each request's deadline is the instant at which its connection was accepted."""
    guest = drill.create("host-0")
    epoch = drill.must("suspend", guest)["epoch"]
    requests: list[tuple[str, str, str, Json]] = [
        (drill.controller, "wake", guest, {"epoch": epoch}),
        ("host-0", "wake", guest, {"epoch": epoch}),
        (drill.controller, "migrate", "", {"guest": guest}),
        (drill.controller, "cordon", "host-0", {}),
    ]
    for via, verb, subject, keys in requests:
        drill.patiently("look", guest, via)  # It opens the connection.
        time.sleep(0.05)
        body = keys | {"request_id": drill.new_id()}
        call = drill.client.call(via, verb, subject, body, deadline="+0")
        refusal = call.status, call.code, call.reply.get("unsent")
        drill.expect(f"a late {verb} is refused", refusal == (408, "unreachable", True), call)
    drill.expect("it sleeps on", drill.must("look", guest)["state"] == "suspended")
    drill.expect("it has not moved", not drill.must("guest_migrations", guest)["migrations"])
    drill.expect("its host is open", not host_in(drill.must("hosts"), "host-0")["cordoned"])
    drill.must("delete", guest)
