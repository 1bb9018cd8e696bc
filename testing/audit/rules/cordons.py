"""Rules for P7: cordons, and "safe to reboot"."""

import math
from dataclasses import dataclass

from audit.history import RECOVERY_S, History, within
from audit.record import Call, Json
from audit.rules.tally import Tally


@dataclass(frozen=True)
class Cordon:
    host: str
    owner: str
    id: str | None  # Unknown for a drain's, until a list shows it.
    drain: str | None

    def is_among(self, host: Json) -> bool:
        key, value = ("drain", self.drain) if self.drain else ("id", self.id)
        return any(shown[key] == value for shown in host["cordons"])


def may_end(history: History, uncordon: Call, cordon: Cordon) -> bool:
    body = uncordon.body
    named = all(body.get(key) in (None, getattr(cordon, key)) for key in ("id", "drain"))
    allowed = body.get("force") or history.name_of(uncordon) == cordon.owner
    return bool(named and allowed and (uncordon.ok or not uncordon.final))


def lasts_until(history: History, cordon: Cordon, since: float) -> float:
    """When the first call was sent that may have ended a cordon which was taken after `since`."""
    calls = [call for call in history.by_subject[cordon.host] if call.verb == "uncordon"]
    ends = [it.sent for it in calls if it.may_act_after(since) and may_end(history, it, cordon)]
    # The CLI's calls are not recorded, and its drill looks at no cordon.
    return min([math.inf, *ends])


def acknowledged(history: History) -> list[tuple[Cordon, float, Call]]:
    """Each cordon that a reply gave, with when it was first asked for."""
    listed = {
        (host["name"], shown["drain"]): shown["id"]
        for call in history.served("hosts")
        for host in call.reply["hosts"]
        for shown in host["cordons"]
    }
    found = []
    for command, call in history.granted("cordon", "drain"):
        owner, asked = history.name_of(call), command[0].sent
        if call.verb == "cordon":
            found.append((Cordon(call.subject, owner, call.reply["cordon"], None), asked, call))
        elif not call.body.get("dry_run"):
            drain = call.reply["id"]
            for host in call.body["hosts"]:
                found.append((Cordon(host, owner, listed.get((host, drain)), drain), asked, call))
    return found


def shown_hosts(
    listings: list[Call], name: str, start: float, end: float
) -> list[tuple[Call, Json]]:
    return [
        (listing, host)
        for listing in within(listings, start, end)
        for host in listing.reply["hosts"]
        if host["name"] == name
    ]


def last_until_ended(history: History, tally: Tally) -> None:
    listings = list(history.served("hosts"))
    for cordon, asked, taken in acknowledged(history):
        until = lasts_until(history, cordon, asked)
        for listing, host in shown_hosts(listings, cordon.host, taken.done, until):
            kept = host["cordoned"] and cordon.is_among(host)
            tally.check(kept, "the cordon is gone", taken, listing)


def stay_ended(history: History, tally: Tally) -> None:
    listings = list(history.served("hosts"))
    for cordon, _, taken in acknowledged(history):
        calls = within(history.by_subject[cordon.host], taken.done, math.inf)
        ends = (
            it for it in calls if it.verb == "uncordon" and it.ok and may_end(history, it, cordon)
        )
        # A repeat's answer dates from its first delivery.
        firsts = (it for it in ends if history.commands[it.request_id][0].sent > taken.done)
        if ended := next(firsts, None):
            for listing, host in shown_hosts(listings, cordon.host, ended.done, ended.done + 10):
                if not history.ledger_forgot(taken.sent - RECOVERY_S, listing.done):
                    tally.check(not cordon.is_among(host), "the cordon is back", ended, listing)


def safe_stays_empty(history: History, tally: Tally) -> None:
    ends = {
        (cordon.host, cordon.drain or cordon.id): lasts_until(history, cordon, asked)
        for cordon, asked, _ in acknowledged(history)
    }
    for call in history.served("hosts", "drain_status", "cordon", "uncordon"):
        if call.request_id and history.commands[call.request_id][0] is not call:
            continue  # A repeat shows the cordon as the first answer did.
        for host in call.reply.get("hosts", [call.reply]):
            if not host["safe_to_reboot"]:
                continue
            fit = host["cordoned"] and host.get("state", "up") == "up"
            tally.forbid(not fit, "it is silent or has no cordon", call)
            keys = [it["drain"] or it["id"] for it in host.get("cordons", [])] or [call.subject]
            until = max(ends.get((host["name"], key), 0) for key in keys)
            present = [
                copy
                for copy in history.copies
                if copy.host == host["name"] and call.done < copy.last_seen
                if copy.first_seen < (until if until > call.done else call.sent)
            ]
            tally.check(not present, "it has a guest process, or gets one", call, *present)
