"""What must be true once the storm is over and every fault has healed."""

from audit.drills.drill import Drill, host_in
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
            stops = [hold["epoch"] for hold in seen["holds"] if hold["kind"] != "reboot"]
            stops += [seen["suspended_at"]] if seen["suspended_at"] is not None else []
            return stops == ([] if stamp is None else [stamp])

        drill.until("look", guest.id, at_rest)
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


def nothing_is_left(drill: Drill) -> None:
    def settled(seen: Json) -> bool:
        """A create from an old ledger disk is listed, and cannot be deleted, until it is given up."""
        return all(it["lost"] or drill.copies(it["id"]) for it in seen["guests"])

    for listed in drill.until("guests", "", settled)["guests"]:
        drill.must("delete", listed["id"])
    drill.has_copies("", 0)

    def empty(seen: Json) -> bool:
        return not any(host["used_bytes"] or host["reserved_bytes"] for host in seen["hosts"])

    drill.until("hosts", "", empty)
