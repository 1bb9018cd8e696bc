"""Rules for where a guest lands, what its move cost, and its recovery."""

import math
from itertools import pairwise

from audit.faults import DEADLY, DISK_LOSSES, PROCESS_FAULTS
from audit.history import EPOCH_JUMP, History, Sighting, is_doubt, seconds, within
from audit.record import Ambush, Call
from audit.rules.absence import is_lost
from audit.rules.tally import Tally
from audit.steps import STEPS

# After a fault, a host may lack a copy of a guest's stops for this long.
COPIED_WITHIN_S = 15.0
# A destination renounces unless it runs 0.5 s after it said ready, and starting takes time too.
RENOUNCES_AFTER_S = 0.4


def landed_is_true(history: History, tally: Tally) -> None:
    for migration, sightings in history.migrations.items():
        told = [seen for seen in sightings if seen.fields["landed"]]
        for earlier, later in pairwise(told):
            same = earlier.fields["landed"] == later.fields["landed"]
            forgot = history.ledger_forgot(earlier.call.sent, later.call.done)
            # A new ledger has only the hosts' word, and one that has died may have none.
            died = history.was_killed(
                later.fields["guest_id"], history.began(later), later.call.done
            )
            tally.check(same or (forgot and died), "it changed", earlier, later)
        for seen in told[:1] + told[1:][-1:]:
            check_landing(history, tally, migration, seen)


def check_landing(history: History, tally: Tally, migration: str, seen: Sighting) -> None:
    move, landed = seen.fields, seen.fields["landed"]
    span = history.began(seen), seen.call.done
    if landed in ("saved", "lost"):
        killed = history.was_killed(move["guest_id"], 0, seen.call.done)
        deleted = history.first_sent(move["guest_id"], "delete") < seen.call.done
        tally.check(killed or deleted, f"it is {landed}, and nothing killed a copy", seen)
        return
    if move["outcome"] and (move["outcome"] == "committed") != (landed == "destination"):
        tally.forbid(not history.ledger_forgot(*span), "it differs from the outcome", seen)
    if shown := history.arrivals.get(migration):
        tally.check(landed == "destination", "the guest arrived all the same", seen, shown)
    elif shown := history.stays.get(migration):
        # A recovery goes back to before the arrival.
        stayed = landed == "source" or move["guest_id"] in history.recovered
        tally.check(stayed, "the guest never arrived", seen, shown)


def fate(history: History, ambush: Ambush) -> str:
    calls = list(within(history.by_subject[ambush.guest], ambush.began, ambush.settled))
    if any(call.reply.get("rescued") or (call.verb == "recover" and call.ok) for call in calls):
        return "saved"
    return "lost" if any(is_lost(call) or call.code == "not_found" for call in calls) else "kept"


def allowed_fates(ambush: Ambush) -> set[str]:
    """From the table in docs/handoff.md. The destination had not run when the faults struck."""
    source, destination = ambush.source_fault, ambush.destination_fault
    deadly, step = (*DEADLY, "retire"), STEPS.index(ambush.step)
    if source not in deadly:
        no_trace = destination in deadly and destination != "kill_guest"
        return {"kept", "saved"} if no_trace and step >= STEPS.index("given") else {"kept"}
    whole = step >= STEPS.index("sealed" if source == "kill_guest" else "verified")
    if destination in deadly or not whole or (destination and step < STEPS.index("given")):
        return {"kept", "saved", "lost"}
    has_hung = ambush.ready_s > RENOUNCES_AFTER_S
    is_free_to_run = ambush.step == "committed" and not destination and not has_hung
    provable = source == "kill_guest" or is_free_to_run
    return {"kept"} if provable else {"kept", "saved"}


def last_copy_is_kept(history: History, tally: Tally) -> None:
    for ambush in history.ambushes:
        became, move = fate(history, ambush), history.migrations[ambush.migration][-1]
        tally.check(became in allowed_fates(ambush), f"the guest was {became}", ambush, move)


def recovery_is_true(history: History, tally: Tally) -> None:
    for command, call in history.granted("recover"):
        guest, asked = call.subject, command[0].sent
        same = call.reply["id"] == guest and call.reply["warning"]
        tally.check(same, "it is another guest, or has no warning", call)
        killed = history.was_killed(guest, 0, call.done)
        tally.forbid(not killed, "a guest that nothing killed was started again", call)
        for before in list(within(history.looks[guest], 0, asked))[-1:]:
            jumped = call.reply["epoch"] - before.reply["epoch"] > EPOCH_JUMP // 2
            tally.check(jumped, "it was alive, or its epoch did not jump", before, call)


def doubt_has_a_cause(history: History, tally: Tally) -> None:
    """One death gives no doubt. It takes a lost disk, or a fault on another host too."""
    for guest, looks in history.looks.items():
        for before, back in pairwise(looks):
            if back.reply["epoch"] - before.reply["epoch"] < EPOCH_JUMP // 2:
                continue
            new = [hold for hold in back.reply["holds"] if hold["epoch"] > before.reply["epoch"]]
            made = history.guests[guest].sent if guest in history.guests else 0
            since = max(made, before.sent - COPIED_WITHIN_S)
            faults = history.faults_during(since, back.done, ["host"])
            struck = {host for it in faults if it.kind not in PROCESS_FAULTS for host in it.nodes}
            killers = {host for it in faults if guest in it.killed_guests for host in it.nodes}
            lost_disk = any(it.kind in DISK_LOSSES for it in faults)
            has_cause = lost_disk or (struck and len(struck | killers) > 1)
            is_held = any(map(is_doubt, new))
            tally.check(has_cause or not is_held, "it is held for nothing", before, back, *faults)


def own_blackout_ms(history: History, seen: Sighting) -> tuple[float, Call] | None:
    """The guest's figure for a move, if the looks around two readings show no other move."""
    guest = seen.fields["guest_id"]
    meters = [call for call in history.by_subject[guest] if call.verb == "meter" and call.ok]
    before = list(within(meters, 0, history.began(seen)))[-1:]
    after = next(within(meters, seen.call.done, math.inf), None)
    if not (before and after) or guest in history.recovered:
        return None
    first = list(within(history.looks[guest], before[0].sent - 1, before[0].sent))[-1:]
    last = next(within(history.looks[guest], after.done, math.inf), None)
    if not (first and last and last.reply["moves"] == first[0].reply["moves"] + 1):
        return None
    added = after.reply["blackouts_ms"][len(before[0].reply["blackouts_ms"]) :]
    return (added[0], after) if len(added) == 1 else None


def blackout_is_true(history: History, tally: Tally) -> None:
    for sightings in history.migrations.values():
        limit = sightings[0].call.body.get("max_blackout")
        for seen in sightings:
            told, over = seen.fields["blackout_ms"], seen.fields["overran"]
            if told is None or not seen.fields["landed"]:
                continue
            if limit and abs(told - 1000 * seconds(limit)) > 0.01:
                tally.forbid(over != (told > 1000 * seconds(limit)), "`overran` is wrong", seen)
        arrived = [seen for seen in sightings if seen.fields["landed"] == "destination"]
        if arrived and (own := own_blackout_ms(history, arrived[0])):
            for seen in arrived:
                if (told := seen.fields["blackout_ms"]) is not None:
                    tally.check(told >= own[0], "the guest measured more", seen, own[1])
