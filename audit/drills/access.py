"""Drills for tokens and for the limits in docs/api.md."""

from audit.drills.drill import Drill
from audit.record import Call

MOST_HOLDS = 1024


def scopes(drill: Drill) -> None:
    guest = drill.create("host-0")
    reader = drill.must("new_token", name="reader", scope="read")["token"]
    job = drill.must("new_token", name="job", scope="holds")

    def bearing(token: str, verb: str, via: str = drill.controller, **body: object) -> Call:
        return drill.client.call(
            via, verb, guest, {"request_id": drill.new_id(), **body}, token=token
        )

    theirs = drill.must("pause", guest, ttl="forever")["epoch"]
    for via in (drill.controller, "host-0"):
        drill.expect("a reader may look", drill.client.call(via, "look", guest, token=reader).ok)
        drill.refused("forbidden", bearing(reader, "pause", via, ttl="forever"))
        drill.refused("forbidden", bearing(job["token"], "reboot", via))
        drill.refused("forbidden", bearing(job["token"], "resume", via, epoch=theirs))
    own = bearing(job["token"], "pause", ttl="forever")
    drill.expect("a job may pause", own.ok, own)
    drill.must("revoke", job["id"])
    drill.refused("unauthorized", bearing(job["token"], "pause", ttl="forever"))
    drill.client.forget_connections()
    drill.expect("revoking ends no hold", len(drill.must("look", guest)["holds"]) == 2)
    drill.must("delete", guest)


def limits(drill: Drill) -> None:
    guest = drill.create("host-0")
    drill.refused("invalid", drill.call("pause", guest, ttl="1s", request_id="x" * 129))
    taken = [drill.call("pause", guest, "host-0", ttl="forever") for _ in range(MOST_HOLDS)]
    drill.expect("the most holds are granted", all(call.ok for call in taken))
    drill.refused("overloaded", drill.call("pause", guest, ttl="forever"))
    drill.move(guest, "host-1")
    drill.expect("they all travel", len(drill.must("look", guest)["holds"]) == MOST_HOLDS)
    drill.must("delete", guest)
