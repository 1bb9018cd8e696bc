"""The drills for "Events" in docs/api.md. They run before the ledger has lost any write."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from audit.drills.drill import EVENTUALLY_S, Drill
from audit.record import Json

LIFE = ["guest_created", "migration_committed", "guest_deleted"]
DEATHS = 3

Change = tuple[str, str]  # An event's kind, and the id of what has changed.


def tell_a_guests_life(drill: Drill) -> None:
    guest = drill.create("host-0")
    drill.move(guest, "host-1")
    await_kinds(drill, guest, LIFE[:2])
    drill.must("delete", guest)
    await_kinds(drill, guest, LIFE)


def outlive_controllers(drill: Drill) -> None:
    """No disk is touched, so a gap would be as wrong as a missing event."""

    def kill_in_turn() -> None:
        for name in itertools.islice(itertools.cycle(drill.lab.names("controller")), DEATHS):
            time.sleep(0.7)
            with drill.faults.during("kill", name):
                time.sleep(0.3)
            drill.until("ready", "", bool, name)

    acknowledged: list[Change] = []
    with ThreadPoolExecutor(1) as pool:
        is_over = False

        def keep_changing() -> None:
            while not is_over:
                acknowledged.extend(make_changes(drill))

        changing = pool.submit(keep_changing)
        try:
            kill_in_turn()
        finally:
            is_over = True
        changing.result()
    drill.wait_until_healed()
    deadline = time.monotonic() + EVENTUALLY_S
    while True:
        events = read_log(drill)
        logged = Counter(map(change_of, events))
        wrong = {change: logged[change] for change in acknowledged if logged[change] != 1}
        if not wrong or time.monotonic() > deadline:
            break
        time.sleep(0.1)
    drill.expect("each acknowledged change has exactly one event", not wrong, wrong)
    nameless = [it for it in events if it["actor"] == "@unknown" and change_of(it) in acknowledged]
    drill.expect("each of those names its caller", not nameless, nameless)
    gaps = [event for event in events if event["kind"] == "gap"]
    drill.expect("a whole log has no gap", not gaps, gaps)


def change_of(event: Json) -> Change:
    kind, guest = event["kind"], event.get("guest_id", "")
    if kind in ("guest_shutdown_requested", "guest_start_requested"):
        return kind, guest  # Its subject is an epoch, which other guests have too.
    return kind, event.get("subject") or event.get("migration") or guest


def make_changes(drill: Drill) -> Iterator[Change]:
    controllers = itertools.cycle(drill.lab.names("controller"))

    def ask(verb: str, subject: str = "", via: str = "", **body: object) -> Json:
        return drill.patiently(verb, subject, via or next(controllers), **body)

    def remove(kind: str, verb: str, subject: str, via: str) -> Change:
        # The repeat of a deletion whose answer was lost finds nothing.
        call = drill.insist(drill.call(verb, subject, via))
        drill.expect(f"{verb} ends", call.ok or call.code == "not_found", call)
        return kind, subject

    guest = ask("create", name=drill.new_id(), host="host-0", memory="2MiB", vcpus=2)["id"]
    yield "guest_created", guest
    for via in ("host-0", next(controllers)):
        snapshot = ask("snapshot", guest, via)["id"]
        yield "snapshot_taken", snapshot
        yield remove("snapshot_deleted", "delete_snapshot", snapshot, via)
    migration = ask("migrate", guest=guest, to="host-1")["id"]
    yield f"migration_{drill.outcome(migration)['outcome']}", migration
    for verb in ("shutdown", "start"):
        request_id = drill.new_id()
        for _ in range(2):
            ask(verb, guest, request_id=request_id)
        yield f"guest_{verb}_requested", guest
    token = ask("new_token", name=drill.new_id(), scope="read")["id"]
    yield "token_created", token
    ask("revoke", token)
    yield "token_revoked", token
    cordon = ask("cordon", "host-3")["cordon"]
    yield "host_cordoned", cordon
    ask("uncordon", "host-3", id=cordon)
    yield "host_uncordoned", cordon
    yield remove("guest_deleted", "delete", guest, next(controllers))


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
