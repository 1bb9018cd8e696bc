"""Drills for P6: one copy dies in the switch-over, and the other is all that is left."""

from audit.drills.ambush import Plan, spring
from audit.drills.drill import Drill, DrillError
from audit.drills.final_pauses import small_guest
from audit.record import Ambush, Json
from audit.rules.handoffs import RENOUNCES_AFTER_S

TRIES_TO_STRIKE_IN_TIME = 8


def must_ambush(drill: Drill, guest: str, plan: Plan) -> Ambush:
    if not (sprung := spring(drill, guest, plan)):
        raise DrillError(f"the move did not come to its step: {plan}")
    return sprung


def must_spring(drill: Drill, guest: str, plan: Plan) -> Json:
    return drill.must("migration", must_ambush(drill, guest, plan).migration)


def goes_on(drill: Drill) -> None:
    restart = ("kill", *drill.lab.names("controller"))
    guest = small_guest(drill)
    for plan, landed, side in (
        (Plan("verified", destination="power_off", control=restart), "source", "from"),
        (Plan("committed", destination="kill_guest"), "source", "from"),
        (Plan("verified", source="kill_guest"), "destination", "to"),
    ):
        drill.is_running(guest)
        ended = must_spring(drill, guest, plan)
        drill.expect(f"it lands on the {landed}", ended["landed"] == landed, (plan, ended))
        drill.expect("it runs there", drill.is_running(guest)["host"] == ended[side], plan)
        drill.has_copies(guest, 1)
        drill.must("checksum", guest)
        drill.expect("nothing is saved", not drill.must("guest_snapshots", guest)["snapshots"])
    drill.refused("too_late", drill.call("recover", guest))
    drill.must("delete", guest)


def outlives_its_source(drill: Drill) -> None:
    """The rules excuse an ambush that was slow to strike, so each run needs one that was not."""
    for _ in range(TRIES_TO_STRIKE_IN_TIME):
        guest = small_guest(drill)
        drill.is_running(guest)
        sprung = must_ambush(drill, guest, Plan("committed", source="power_off"))
        if in_time := sprung.ready_s <= RENOUNCES_AFTER_S:
            ended = drill.must("migration", sprung.migration)
            drill.expect("it lands on the destination", ended["landed"] == "destination", ended)
            drill.expect("it runs there", drill.is_running(guest)["host"] == ended["to"], ended)
        elif drill.must("look", guest)["state"] == "lost":
            drill.must("recover", guest)
        drill.must("delete", guest)
        if in_time:
            return
    raise DrillError(f"no ambush struck within {RENOUNCES_AFTER_S} s")


def is_saved(drill: Drill) -> None:
    """The source has said go, and nobody can know whether the destination ran before it died."""
    guest = small_guest(drill)
    drill.is_running(guest)
    held = drill.must("pause", guest, ttl="forever")["epoch"]
    asleep = drill.must("suspend", guest)["epoch"]
    memory = drill.must("checksum", guest)["memory"]
    drill.must("look", guest)
    restart = ("kill", *drill.lab.names("controller"))
    ended = must_spring(drill, guest, Plan("committed", destination="power_off", control=restart))
    lost = drill.must("look", guest)
    drill.expect("the guest is lost", lost["state"] == "lost", lost)
    drill.has_copies(guest, 0)
    told = (ended["outcome"], ended["landed"], ended["activated"])
    drill.expect("it is committed and saved", told == ("committed", "saved", False), ended)
    files = drill.must("guest_snapshots", guest)["snapshots"]
    saved = [(file["id"], file["host"], file["checksum"]) for file in files]
    named = [(lost["rescued"], "host-0", memory)]
    drill.expect("the source saves one snapshot, which the guest names", saved == named, files)
    copy = drill.must("restore", lost["rescued"], name=drill.new_id(), state="paused")["id"]
    drill.expect("it holds the sealed memory", drill.must("checksum", copy)["memory"] == memory)
    drill.must("delete", copy)
    drill.must("cordon", "host-0")
    recovered = drill.call("recover", guest)
    drill.expect("it is recovered, though its host is cordoned", recovered.ok, recovered)
    drill.expect("a repeat finds it", drill.repeat(recovered).ok)
    drill.refused("too_late", drill.call("recover", guest))
    drill.must("uncordon", "host-0")
    drill.has_copies(guest, 1)
    drill.expect("it sleeps on", drill.must("look", guest)["suspended_at"] == asleep)
    drill.expect("it has its memory", drill.must("checksum", guest)["memory"] == memory)
    drill.until("guest_snapshots", guest, lambda seen: not seen["snapshots"])
    drill.must("wake", guest, epoch=asleep)
    drill.must("resume", guest, epoch=held)
    drill.is_running(guest)
    drill.must("delete", guest)
