"""The drill for P5's exception in docs/guarantees.md: a sealed source that nobody can release."""

from audit.drills.drill import Drill
from audit.drills.final_pauses import run_briefly, small_guest
from audit.processes import Handle, handle_of
from audit.record import Json


def is_saved(drill: Drill) -> None:
    guest = small_guest(drill)
    controllers = drill.lab.names("controller")
    with drill.faults.during("freeze_daemon", "host-1"):
        sealed = move_until_sealed(drill, guest)
        # An abort shows as `switching_over` too, until the hosts have acted on it.
        has_sealed = sealed["phase"] == "switching_over" and not sealed["outcome"]
        drill.expect("the source seals", has_sealed, sealed)
        # The controllers die first, or they would write the abort that the source proposes.
        with drill.faults.during("kill", *controllers), drill.faults.during("power_off", "host-1"):
            pass
    drill.wait_until_healed()
    drill.until("look", guest, lambda seen: seen["state"] == "lost")
    drill.has_copies(guest, 0)
    files = drill.must("guest_snapshots", guest)["snapshots"]
    drill.expect("the source saves one snapshot", [f["host"] for f in files] == ["host-0"], files)
    saved = files[0]["id"]
    ended = drill.until("migration", sealed["id"], lambda seen: saved in (seen["reason"] or ""))
    told = (ended["outcome"], ended["activated"])
    drill.expect("it counts as committed, but not activated", told == ("committed", False), ended)
    copy = drill.must("restore", saved, name=drill.new_id(), state="paused")["id"]
    memory = drill.must("checksum", copy)["memory"]
    drill.expect("it holds the sealed memory", memory == sealed["source_checksum"], memory)
    drill.must("delete_snapshot", saved)
    drill.must("delete", copy)
    drill.must("delete", guest)


def move_until_sealed(drill: Drill, guest: str) -> Json:
    """Runs the guest and the frozen destination in turns, so that its final pause is seen.

    The destination's copy is frozen from then on, and cannot take over. It gets a turn only while
    last pages wait for it to store them: a signal wakes parked vCPU threads, and many in a row
    would look like a second copy that executes.
    """
    source = Handle(drill.must("look", guest)["pid"])
    destination = drill.lab.nodes["host-1"].process

    def take_turns(*until: str) -> Json:
        def has_come(seen: Json) -> bool:
            if seen["phase"] in until or seen["outcome"]:
                return True
            run_briefly(destination)
            if seen["phase"] == "final_pause" and seen["remaining_bytes"]:
                for copy in drill.copies(guest):
                    if copy.host == "host-1" and (handle := handle_of(copy)):
                        run_briefly(handle)
                run_briefly(destination)
            run_briefly(source)
            return False

        return drill.until("migration", order["id"], has_come)

    with drill.faults.during("freeze_guests", "host-0"):
        order = drill.must("migrate", guest=guest, to="host-1", max_blackout="30s")
        take_turns("final_pause", "switching_over")
        with drill.faults.during("freeze_guests", "host-1"):
            return take_turns("switching_over")
