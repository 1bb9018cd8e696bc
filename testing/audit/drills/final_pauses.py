"""Drills whose final pauses overrun, because the destination's daemon is frozen."""

import signal
import statistics
import time

from audit.drills.drill import EVENTUALLY_S, Drill
from audit.processes import Handle
from audit.record import Json
from audit.steps import Trap

# docs/guarantees.md, P2.
MAX_BLACKOUT_MS = 280
# So many fit one second, and the next must wait until ten have passed.
FINAL_PAUSES = 4
LIFTED_AFTER_MS = 0.75 * MAX_BLACKOUT_MS
# Tells three quarters of the limit from the whole.
TOLERANCE_MS = (MAX_BLACKOUT_MS - LIFTED_AFTER_MS) / 2
# The most moves to spend on finding three whose final pause is tried again.
STUTTERS = 30
TURN_S = 0.005


def overruns_are_lifted(drill: Drill) -> None:
    lifted_ms: list[float] = []
    for overruns, has_time in (1, True), (FINAL_PAUSES + 1, True), (FINAL_PAUSES, False):
        guest = small_guest(drill)
        ended = drill.outcome(move_with_overruns(drill, guest, overruns, 60 if has_time else 9))
        if has_time:
            host, met = "host-1", ended["outcome"] == "committed"
            drill.expect("a slow final pause is tried again", met, ended)
        else:
            host, met = "host-0", "the final pause overran" in (ended["reason"] or "")
            drill.expect("the last one's overrun aborts", met, ended)
            whole = MAX_BLACKOUT_MS <= (ended["blackout_ms"] or 0) < 2 * MAX_BLACKOUT_MS
            drill.expect("the last one gets the whole limit", whole, ended)
        drill.expect("the guest runs where it should", drill.is_running(guest)["host"] == host)
        tries = overruns + has_time
        lifted_ms += released_holds_ms(drill, guest)[: tries - 1]
        pauses = count_pauses_and_delete(drill, guest)
        drill.expect("each try is a hold", pauses >= tries, pauses)
        drill.expect("the tries are counted", ended["final_pauses"] >= tries, ended)
    # The median, since a busy machine can take or lift any one of them late.
    on_time = lifted_ms and abs(statistics.median(lifted_ms) - LIFTED_AFTER_MS) < TOLERANCE_MS
    drill.expect("they are lifted after three quarters of the limit", on_time, lifted_ms)


def released_holds_ms(drill: Drill, guest: str) -> list[float]:
    """How long each lasted, oldest first."""
    events = drill.must("history", guest)["events"]
    taken = {event["hold"]: event["age_s"] for event in events if event["what"] == "held"}
    released = (event for event in events if event["what"] == "released")
    return [(taken[event["hold"]] - event["age_s"]) * 1e3 for event in released]


def move_with_overruns(drill: Drill, guest: str, overruns: int, deadline_s: int) -> str:
    """Lets the guest's process and the destination's daemon run only in turns.

    The last pages need the one and then the other, so no final pause can pass unseen.
    """
    source = Handle(drill.must("look", guest)["pid"])
    destination = drill.lab.nodes["host-1"].process

    def take_turns(seen: Json) -> bool:
        if seen["phase"] == "final_pause" or seen["outcome"]:
            return True
        run_briefly(destination)
        run_briefly(source)
        return False

    with (
        drill.faults.during("freeze_daemon", "host-1"),
        drill.faults.during("freeze_guests", "host-0"),
    ):
        terms: Json = {"max_blackout": f"{MAX_BLACKOUT_MS}ms", "deadline": f"{deadline_s}s"}
        order = drill.must("migrate", guest=guest, to="host-1", **terms)
        for _ in range(overruns):
            source.send(signal.SIGSTOP)
            source.wait_until_stopped()
            seen = drill.until("migration", order["id"], take_turns)
            drill.expect("a final pause begins", not seen["outcome"], seen)
            source.send(signal.SIGCONT)
            drill.until("look", guest, lambda seen: not seen["holds"], "host-0")
            drill.until("migration", order["id"], has_left_its_pause)
    return str(order["id"])


def has_left_its_pause(migration: Json) -> bool:
    return bool(migration["phase"] != "final_pause" or migration["outcome"])


def run_briefly(process: Handle) -> None:
    process.send(signal.SIGCONT)
    time.sleep(TURN_S)
    process.send(signal.SIGSTOP)
    process.wait_until_stopped()


def destination_stutters(drill: Drill) -> None:
    """Lets the destination run only in snatches, which end at any step of a move.

    Most moves rightly take no final pause, so this cannot count on seeing one.
    """
    retried = 0
    for _ in range(STUTTERS):
        retried += move_in_snatches(drill) > 1
        if retried == 3:
            break


def move_in_snatches(drill: Drill) -> int:
    """Returns the number of final pauses."""
    guest = small_guest(drill)
    terms: Json = {"to": "host-1", "max_blackout": "40ms", "deadline": "1s"}
    migration = drill.must("migrate", guest=guest, **terms)["id"]
    daemon = drill.lab.nodes["host-1"].process

    def snatch(seen: Json) -> object:
        daemon.send(signal.SIGCONT)
        time.sleep(0.001)
        daemon.send(signal.SIGSTOP)
        time.sleep(0.013)
        return seen["outcome"]

    with drill.faults.during("freeze_daemon", "host-1"):
        drill.until("migration", migration, snatch)
    drill.outcome(migration)
    drill.is_running(guest)
    return count_pauses_and_delete(drill, guest)


def overrun_is_reported(drill: Drill) -> None:
    """Holds the destination after the source's go, when nobody can cut the blackout short."""
    guest = small_guest(drill)
    drill.is_running(guest)
    drill.must("meter", guest)
    with Trap(drill.lab.step_socket, "committed") as trap:
        order = drill.must("migrate", guest=guest, to="host-1", max_blackout="400ms")
        trap.aim(order["id"])
        drill.expect("the move reaches its commit", trap.sprung.wait(EVENTUALLY_S))
        time.sleep(0.42)
    drill.outcome(order["id"])
    ended = drill.until("migration", order["id"], lambda seen: seen["phase"] == "done")
    drill.expect("all of it counts", (ended["blackout_ms"] or 0) >= 420 and ended["overran"], ended)
    drill.must("meter", guest)
    drill.is_running(guest)
    count_pauses_and_delete(drill, guest)


def source_lingers(drill: Drill) -> None:
    """The sealed source's vCPUs wake one by one to a closed gate, while the new copy's run."""
    guest = drill.create("host-0", vcpus=64, write_rate="128KiB/s")
    drill.is_running(guest)
    with Trap(drill.lab.step_socket, "committed") as trap:
        order = drill.must("migrate", guest=guest, to="host-1", max_blackout="30s")
        trap.aim(order["id"])
        drill.expect("the move reaches its commit", trap.sprung.wait(EVENTUALLY_S))
        with drill.faults.during("freeze_daemon", "host-0"):
            trap.release()
            drill.until("look", guest, lambda seen: seen["host"] == "host-1", via="host-1")
            drill.is_running(guest, via="host-1")
            drill.has_copies(guest, 2)
    drill.outcome(order["id"])
    drill.wait_until_healed()
    count_pauses_and_delete(drill, guest)


def small_guest(drill: Drill) -> str:
    return drill.create("host-0", "1MiB", fill=0.02, write_rate="8KiB/s")


def count_pauses_and_delete(drill: Drill, guest: str) -> int:
    events = drill.must("history", guest)["events"]
    drill.must("checksum", guest)
    drill.must("delete", guest)
    return sum(event["what"] == "held" for event in events)
