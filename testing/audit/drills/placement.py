"""The drill for docs/placement.md."""

from audit.drills.drill import Drill
from audit.record import Json


def rules_bind_moves_and_drains(drill: Drill) -> None:
    spread = {"group": drill.new_id(), "by": "host"}
    pinned = drill.create("host-0", pinned=True)
    mover = drill.create("host-0", spread=spread)
    peer = drill.create("host-1", spread=spread)
    drill.refused("pinned", drill.insist(drill.call("migrate", guest=pinned, to="host-3")))
    drill.refused("no_capacity", drill.insist(drill.call("migrate", guest=mover, to="host-1")))
    # It makes the one host that the rules leave the fullest, and so the drain's last choice.
    ballast = drill.create("host-3", "8MiB")

    def has_only_the_pinned(seen: Json) -> bool:
        return bool(seen["state"] == "blocked" and seen["hosts"][0]["guests_left"] == 1)

    drain = drill.patiently("drain", hosts=["host-0"], avoid=["host-2"])["id"]
    blocked = drill.until("drain_status", drain, has_only_the_pinned)
    drill.expect("a pinned guest's host is not safe", not blocked["hosts"][0]["safe_to_reboot"])
    drill.patiently("drain_migrations", drain)
    hosts = [drill.patiently("look", guest)["host"] for guest in (pinned, mover)]
    drill.expect("only its neighbour has left, within the rules", hosts == ["host-0", "host-3"])
    drill.patiently("cancel_drain", drain)
    drill.patiently("uncordon", "host-0", drain=drain)
    for guest in (pinned, mover, peer, ballast):
        drill.patiently("delete", guest)
