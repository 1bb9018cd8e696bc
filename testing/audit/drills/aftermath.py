"""What must be true once the storm is over and every fault has healed."""

import time

from audit.drills.drill import EVENTUALLY_S, Drill, DrillError, host_in
from audit.history import is_doubt
from audit.load.actor import Guest
from audit.record import Json


def survivors_are_whole(drill: Drill, guests: list[Guest]) -> None:
    drill.wait_until_healed()
    drill.until("guests", "", lambda seen: not any(g["migration"] for g in seen["guests"]))
    for guest in guests:
        if not drill.copies(guest.id):
            continue  # The rule on lost guests judges whether it had a right to die.
        stamp = guest.standing.reply["epoch"] if guest.standing else None

        def at_rest(seen: Json, stamp: int | None = stamp) -> bool:
            holds = [hold for hold in seen["holds"] if not is_doubt(hold)]
            stops = [hold["epoch"] for hold in holds if hold["kind"] != "reboot"]
            stops += [seen["suspended_at"]] if seen["suspended_at"] is not None else []
            return stops == ([] if stamp is None else [stamp])

        drill.until("look", guest.id, at_rest)
        for hold in filter(is_doubt, drill.must("look", guest.id)["holds"]):
            drill.must("resume", guest.id, epoch=hold["epoch"])
        drill.has_copies(guest.id, 1)
        if guest.standing:
            drill.must(
                "resume" if guest.standing.verb == "pause" else "wake", guest.id, epoch=stamp
            )
        drill.is_running(guest.id)
        drill.must("checksum", guest.id)


def cluster_still_drains(drill: Drill) -> None:
    for host in drill.lab.names("host"):
        drill.insist(drill.call("uncordon", host, force=True))
    drain = drill.must("drain", hosts=["host-0", "host-1"])["id"]
    drill.until("drain_status", drain, lambda seen: seen["state"] == "done")
    for host in ("host-0", "host-1"):
        drill.expect("a drained host is safe", host_in(drill.must("hosts"), host)["safe_to_reboot"])


def creates_are_settled(drill: Drill) -> None:
    """One that nobody saw succeed is listed, and cannot be deleted, until it is given up."""
    deadline = time.monotonic() + EVENTUALLY_S
    while pending := [
        listed
        for listed in drill.must("guests")["guests"]
        if not (listed["lost"] or listed["id"] in drill.client.made or drill.copies(listed["id"]))
    ]:
        if time.monotonic() > deadline:
            raise DrillError(f"they neither start nor are given up: {pending}")
        time.sleep(0.2)


def nothing_is_left(drill: Drill) -> None:
    for listed in drill.must("guests")["guests"]:
        drill.must("delete", listed["id"])
    drill.has_copies("", 0)

    def empty(seen: Json) -> bool:
        return not any(host["used_bytes"] or host["reserved_bytes"] for host in seen["hosts"])

    drill.until("hosts", "", empty)
