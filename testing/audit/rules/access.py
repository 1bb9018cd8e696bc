"""Rules for revoked tokens and retired hosts."""

import math

from audit.client import ROUTES
from audit.faults import DISK_LOSSES, POWER_CUTS
from audit.history import RECOVERY_S, History, within
from audit.record import Call
from audit.rules.tally import Tally

# docs/api.md: a controller judges a token for one guest by a view that is at most this old.
STALE_VIEW_S = 1.0


def may_have_forgotten(history: History, host: str, revoked: Call, call: Call) -> bool:
    """Whether the host lost its disk or its power, and has had no calm spell since."""
    calm_from = None
    for fault in sorted(history.faults_during(revoked.sent, call.done), key=lambda it: it.began):
        if host in fault.nodes and fault.kind in (*DISK_LOSSES, *POWER_CUTS):
            calm_from = max(calm_from or 0, fault.ended)
        elif calm_from and (host in fault.nodes or fault.role != "host"):
            has_heard = fault.began - calm_from >= RECOVERY_S
            calm_from = None if has_heard else max(calm_from, fault.ended)
    return calm_from is not None and call.sent - calm_from < RECOVERY_S


def revocations_hold(history: History, tally: Tally) -> None:
    revocations: dict[str, Call] = {}
    for call in history.served("revoke"):
        revocations.setdefault(call.subject, call)
    for call in history.calls:
        if not (token := history.tokens.get(call.bearer)):
            continue
        revoked = revocations.get(token["id"])
        if call.code == "unauthorized":
            asked = history.first_sent(token["id"], "revoke") < call.done
            tally.check(asked, "a good token is refused", call)
        elif call.ok and revoked and revoked.done < call.sent:
            host = call.reply.get("host") if "/v1/guests/" in ROUTES[call.verb] else None
            is_fresh = call.via not in history.hosts and call.sent - revoked.done < STALE_VIEW_S
            excused = host and (is_fresh or may_have_forgotten(history, host, revoked, call))
            tally.check(excused, "a revoked token is accepted", revoked, call)


def tokens_are_listed(history: History, tally: Tally) -> None:
    lists = [(it, {t["id"]: t for t in it.reply["tokens"]}) for it in history.served("tokens")]
    for _, issued in history.granted("new_token"):
        token = issued.reply["id"]
        revoked = history.first_sent(token, "revoke")
        for listing, listed in lists:
            if issued.done < listing.sent and listing.done < revoked:
                shown = token in listed and not listed[token]["revoked"]
                tally.check(shown, "a token that works is not listed", issued, listing)


def retirements_are_true(history: History, tally: Tally) -> None:
    listings = list(history.served("hosts"))
    for call in history.served("retire"):
        faults = history.faults_during(call.sent, call.done)
        down = any(call.subject in it.nodes and it.kind != "cut_path" for it in faults)
        tally.check(down, "a healthy host was retired", call)
        # A reinstalled machine takes the name at once.
        replaced = any(it.kind == "reimage" and call.subject in it.nodes for it in faults)
        for listing in within(listings, call.done, call.done if replaced else math.inf):
            states = {it["state"] for it in listing.reply["hosts"] if it["name"] == call.subject}
            tally.check(states == {"retired"}, "the retirement is forgotten", call, listing)
    for listing in listings:
        for host in listing.reply["hosts"]:
            asked = history.first_sent(host["name"], "retire") < listing.done
            tally.forbid(host["state"] == "retired" and not asked, "nobody retired it", listing)
        named = {host["name"] for host in listing.reply["hosts"]} | {
            *listing.reply.get("awaited", [])
        }
        excused = any(
            history.first_sent(it, "excuse") < listing.done for it in history.hosts - named
        )
        tally.forbid(history.hosts - named and not excused, "a host is left out", listing)
