"""The drill for "Events" in docs/api.md. It runs before the ledger has had a fault."""

import itertools
import time
from urllib.parse import urlencode

from audit.drills.drill import EVENTUALLY_S, Drill
from audit.record import Json

LIFE = ["guest_created", "migration_committed", "guest_deleted"]


def tell_a_guests_life(drill: Drill) -> None:
    guest = drill.create("host-0")
    drill.move(guest, "host-1")
    await_kinds(drill, guest, LIFE[:2])
    drill.must("delete", guest)
    await_kinds(drill, guest, LIFE)


def await_kinds(drill: Drill, guest: str, expected: list[str]) -> None:
    deadline = time.monotonic() + EVENTUALLY_S
    while True:
        kinds = [it["kind"] for it in read_log(drill) if it.get("guest_id") == guest]
        if len(kinds) >= len(expected) or time.monotonic() > deadline:
            drill.expect("the log has each change once, in order", kinds == expected, kinds)
            return
        time.sleep(0.1)


def read_log(drill: Drill) -> list[Json]:
    """In short pages, each from the next controller."""
    controllers = itertools.cycle(drill.lab.names("controller"))
    query: Json = {"limit": 16}
    events: list[Json] = []
    while (page := drill.patiently("events", urlencode(query), next(controllers)))["events"]:
        events += page["events"]
        query["after"] = page["next"]
    return events
