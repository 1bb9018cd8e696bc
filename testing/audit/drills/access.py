"""Drills for tokens, for certificates and for the limits in docs/api.md."""

import time

from audit.drills.drill import EVENTUALLY_S, Drill, host_in
from audit.record import Call, Json

MOST_HOLDS = 1024
SILENT_AFTER_S = 5
TINY: Json = {"vcpus": 2, "memory": "1MiB"}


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
    drill.call("hosts", token=job["token"])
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


def host_is_revoked(drill: Drill) -> None:
    guest, doomed = drill.create("host-2"), drill.create("host-2")
    generation = drill.must("certificate", "host-2")["generation"]
    for _ in range(2):
        now = drill.must("revoke_host", "host-2", generation=generation)["generation"]
        drill.expect("a repeat spares the next certificate", now == generation + 1, now)
    drill.until("hosts", "", lambda seen: host_in(seen, "host-2")["state"] == "silent")
    drill.refused("unreachable", drill.call("pause", guest, ttl="1s"))
    drill.is_running(guest, "host-2")
    # No other node takes its word, so a retirement would undo the deletion.
    drill.refused("unreachable", drill.call("delete", doomed, "host-2"), naming="has ended")
    drill.lose_ledger()
    drill.until("certificate", "host-2", lambda seen: seen["generation"] == generation + 1)
    with drill.faults.during("kill", "host-2"):
        pass
    drill.client.forget_connections()
    drill.is_running(guest, "host-2")
    time.sleep(1.5)  # For a heartbeat, which must be refused.
    for via in drill.lab.names("controller"):
        look = drill.call("look", guest, via)
        drill.expect("no controller speaks to it", not look.ok, look)
    # Its new daemon can never have heard whether the token is revoked.
    drill.refused("unreachable", drill.call("delete", guest, "host-2"), naming="deletes no guest")
    drill.is_running(guest, "host-2")


def controller_is_cut_off(drill: Drill) -> None:
    """On etcd, a token is revoked behind the back of one controller."""
    cut, *others = drill.lab.names("controller")
    if not (others and drill.faults.can("cut_ledger")):
        return
    guest = drill.create("host-0")
    issued = drill.must("new_token", name="dismissed", scope="admin")
    drill.must("hosts", "", cut, issued["token"])
    with drill.faults.during("cut_ledger", cut):
        revoked = drill.insist(drill.call("revoke", issued["id"], others[0]))
        drill.expect("the others can revoke", revoked.ok, revoked)
        drill.call("hosts", "", cut, issued["token"])
        deadline = time.monotonic() + EVENTUALLY_S
        while (
            drill.call("look", guest, "host-0", issued["token"]).ok and time.monotonic() < deadline
        ):
            time.sleep(0.05)
        time.sleep(1)  # The most that its view may be old.
        drill.expect("it is not ready", drill.call("ready", "", cut).status == 503)
        for verb in ("look", "delete"):
            drill.refused("unauthorized", drill.call(verb, guest, cut, issued["token"]))
        drill.must("resume", guest, cut, epoch=drill.must("pause", guest, cut, ttl="9s")["epoch"])
        for host in drill.lab.names("host"):
            made = drill.must("create", "", others[0], name=drill.new_id(), host=host, **TINY)
            drill.must("delete", made["id"], others[0])
    drill.wait_until_healed()
    with drill.faults.during("cut_path", cut, "host-0"):
        time.sleep(SILENT_AFTER_S)
        retired = drill.call("retire", "host-0", cut)
        drill.expect("one bad path retires no host", not retired.ok, retired)
    drill.wait_until_healed()
    drill.until("delete", guest, bool)


def revocation_returns_to_an_empty_host(drill: Drill) -> None:
    guest = drill.create("host-0")
    issued = drill.must("new_token", name="long-gone", scope="read")
    drill.must("revoke", issued["id"])
    with (
        drill.faults.during("empty_disk", "host-0"),
        drill.faults.during("kill", *drill.lab.names("controller")),
    ):
        drill.client.forget_connections()
    drill.until("look", guest, bool)
    time.sleep(1.5)  # For a heartbeat.
    drill.refused("unauthorized", drill.call("look", guest, "host-0", issued["token"]))
    drill.wait_until_healed()
    drill.must("delete", guest)
