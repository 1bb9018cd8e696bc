"""Rules for revoked tokens and retired hosts."""

import math

from audit.client import ROUTES
from audit.history import RECOVERY_S, History, within
from audit.record import Call
from audit.rules.tally import Tally


def may_not_have_heard(history: History, host: str, revoked: Call, call: Call) -> bool:
    """Whether the host and the control plane have had no calm spell since, and since a lost disk."""
    calm_from = revoked.done
    faults = history.faults_during(revoked.sent - RECOVERY_S, call.done)
    for fault in sorted(faults, key=lambda fault: fault.began):
        if host in fault.nodes or fault.role != "host":
            heard = fault.began - calm_from >= RECOVERY_S
            if heard and not history.disk_lost(host, fault.began, call.done):
                return False
            calm_from = max(calm_from, fault.ended)
    return call.sent - calm_from < RECOVERY_S


def revocations_hold(history: History, tally: Tally) -> None:
    revocations: dict[str, Call] = {}
    for call in history.served("revoke"):
        revocations.setdefault(call.subject, call)
    refusals: dict[tuple[str, str], Call] = {}
    for call in history.calls:
        if not (token := history.tokens.get(call.bearer)):
            continue
        revoked = revocations.get(token["id"])
        if call.code == "unauthorized":
            asked = history.first_sent(token["id"], "revoke") < call.done
            tally.check(asked, "a good token is refused", call)
            refusals.setdefault((call.bearer, call.via), call)
        elif call.ok and revoked and revoked.done < call.sent:
            host = call.reply.get("host") if "/v1/guests/" in ROUTES[call.verb] else None
            excused = host and may_not_have_heard(history, host, revoked, call)
            if host and (refused := refusals.get((call.bearer, host))) and refused.done < call.sent:
                # It may have died before it could store what it had heard.
                excused = excused and history.struck({host}, refused.sent, call.done)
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
