"""The drill for "Late calls" in docs/guarantees.md."""

import time
from contextlib import ExitStack

from audit.drills.drill import Drill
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
