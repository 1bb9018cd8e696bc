"""Rules for migrations."""

from collections import defaultdict
from itertools import pairwise

from audit.faults import KILLS, POWER_CUTS, PROCESS_FAULTS
from audit.history import (
    EPOCH_JUMP,
    RECOVERY_S,
    History,
    Sighting,
    has_hold,
    is_doubt,
    seconds,
    within,
)
from audit.record import Call, Fault, Json, Run
from audit.rules.holds import is_shown
from audit.rules.tally import Tally

# Each stopped vCPU may wake to find the gate closed, but none in this many windows in a row.
WINDOWS_OF_EXECUTION = 4
# docs/guarantees.md, P2.
STOPPED_S, WITHIN_S = 1.0, 10.0
DEFAULT_MAX_BLACKOUT = "300ms"


def end_by_deadline(history: History, tally: Tally) -> None:
    for sightings in history.migrations.values():
        first = min(sightings, key=lambda seen: seen.call.done)
        asked = first.call.body.get("deadline")
        allowed = seconds(asked) if asked else first.fields["deadline_s"]
        due = first.call.done - first.fields["elapsed_s"] + allowed
        tally.evidence += any(seen.fields["outcome"] and seen.call.done < due for seen in sightings)
        for seen in sightings:
            overdue = seen.call.sent > due and seen.call.verb != "migrate"
            if overdue and not verdict_may_wait(history, first, seen):
                late = f"it is undecided {seen.call.sent - due:.3f} s after its deadline"
                tally.check(seen.fields["outcome"], late, first, seen)


def stops_the_ledger(fault: Fault) -> bool:
    return fault.role != "host" and fault.kind != "cut_path" and not fault.has_spare


def silent_hosts(faults: list[Fault]) -> set[str]:
    """Whose daemons a controller may not have heard. A frozen or dead guest silences none."""
    spared = (*PROCESS_FAULTS, "freeze_guests")
    of_daemons = [it for it in faults if it.kind not in spared]
    cut_off = [it for it in of_daemons if (it.role, it.kind) != ("host", "cut_path")]
    return {node for fault in cut_off for node in fault.nodes}


def verdict_may_wait(history: History, first: Sighting, seen: Sighting) -> bool:
    """For the ledger, or for a silent host if the other cannot pledge the outcome."""
    lately, now = seen.call.sent - RECOVERY_S, seen.call.done
    recent, faults = (history.faults_during(it, now) for it in (lately, history.began(first)))
    members = [it for it in recent if it.role == "ledger"]
    is_electing = any(it.struck > lately or it.healing < now for it in members)
    if is_electing or any(stops_the_ledger(it) for it in recent):
        return True
    source, destination, guest = (seen.fields[key] for key in ("from", "to", "guest_id"))
    hosts = {source, destination}
    silent = hosts & silent_hosts(recent)
    if hosts <= silent | silent_hosts([it for it in faults if it.kind in POWER_CUTS]):
        return True
    # The ledger may have lost a pledge, or the silent host was asked for one.
    on_etcd = any(it.role == "ledger" for it in history.faults)
    restarted = any(stops_the_ledger(it) and (on_etcd or it.kind in KILLS) for it in faults)
    due = first.call.done - first.fields["elapsed_s"] + first.fields["deadline_s"]
    asked = hosts <= silent_hosts(history.faults_during(due - 1, now))
    # A source that died or hangs while sealed can pledge nothing.
    died = any(source in it.nodes and guest in it.killed_guests for it in faults)
    hung = {host for it in recent if guest in it.frozen_guests for host in it.nodes}
    is_stuck = (died or source in hung) and destination in silent | hung
    return bool(silent and (restarted or asked)) or is_stuck


def final_pauses_are_few(history: History, tally: Tally) -> None:
    """A frozen host may lift a try late, so that counts in full only against the next."""
    for call in history.served("history"):
        for attempt, tries in tries_of(call.reply["events"]).items():
            orders = (seen.call.body for seen in history.migrations.get(attempt, [])[:1])
            limit = seconds(next(orders, {}).get("max_blackout") or DEFAULT_MAX_BLACKOUT)
            for number, (began, ended) in enumerate(tries):
                length = min(ended - began, limit)
                since = began + length - WITHIN_S
                stopped = sum(max(0, end - max(start, since)) for start, end in tries[:number])
                total = stopped + length
                tally.check(not stopped or total <= STOPPED_S, "it was paused again", total, call)


def tries_of(events: list[Json]) -> dict[str, list[tuple[float, float]]]:
    """When each attempt's final pauses began and ended, but for those of a guest at rest."""
    # A full history may have lost the start of a stop whose end it has.
    others: set[int | None] = set()
    for event in reversed(events):
        if event["kind"] != "migration" and event["what"] != "arrived":
            is_start = event["what"] in ("held", "suspended")
            (others.discard if is_start else others.add)(event["hold"])
    tries: dict[str, list[tuple[float, float]]] = defaultdict(list)
    open_try: list[tuple[float, float]] = []
    for event in events:
        what, now = event["what"], -event["age_s"]
        if event["kind"] != "migration" and what != "arrived":
            (others.add if what in ("held", "suspended") else others.discard)(event["hold"])
        elif what != "held":
            open_try[-1:] = [(began, now) for began, _ in open_try[-1:]]
            open_try = []
        elif not others:
            open_try = tries[event["holder"]]
            open_try.append((now, 0.0))
    return tries


def outcome_is_true(history: History, tally: Tally) -> None:
    for migration, sightings in history.migrations.items():
        decided = [seen for seen in sightings if seen.fields["outcome"]]
        for earlier, later in pairwise(decided):
            if not history.ledger_forgot(earlier.call.sent, later.call.done):
                same = earlier.fields["outcome"] == later.fields["outcome"]
                tally.check(same, "the outcome changed", earlier, later)
        if not decided or history.ledger_forgot(sightings[0].call.sent, decided[-1].call.done):
            continue
        last = decided[-1]
        aborted = last.fields["outcome"] == "aborted"
        tally.forbid(aborted and not last.fields["reason"], "an abort has no reason", last)
        if arrival := history.arrivals.get(migration):
            # An abort also closes a move whose destination has lost the guest, and its marks.
            faults = history.faults_during(history.began(last), last.call.done)
            wiped = any(last.fields["to"] in it.nodes and it.kind in POWER_CUTS for it in faults)
            gone = last.fields["landed"] == "lost" and wiped
            tally.check(not aborted or gone, "an aborted copy ran", last, arrival)
        for cancel in history.by_subject[migration]:
            if cancel.verb == "cancel" and (cancel.ok or cancel.code == "too_late"):
                tally.check(cancel.ok == aborted, "a cancel's answer was wrong", cancel, last)
        if last.fields["activated"]:
            check_moved(history, tally, sightings[0], last)


def check_moved(history: History, tally: Tally, first: Sighting, activated: Sighting) -> None:
    if first.call.verb != "migrate":
        return
    looks = history.looks[first.fields["guest_id"]]
    asked = history.commands[first.call.request_id][0].sent
    before = next(within(looks, asked - 1, asked), None)
    after = next(within(looks, activated.call.done, float("inf")), None)
    if before and after:
        moved = after.reply["moves"] > before.reply["moves"]
        tally.check(moved, "the guest did not move", before, activated, after)


def one_copy_executes(history: History, tally: Tally) -> None:
    for looks in history.looks.values():
        firsts: dict[tuple[int, int], Call] = {}
        for look in looks:
            first = firsts.setdefault(
                (look.reply["moves"], look.reply["epoch"] // EPOCH_JUMP), look
            )
            same = all(first.reply[key] == look.reply[key] for key in ("host", "pid"))
            tally.forbid(not same, "two processes came of one move", first, look)
    busy_in = defaultdict(set)
    for rivalry in history.rivalries:
        for pid, thread in rivalry.busy:
            busy_in[pid, thread].add(rivalry.window)
        windows = {*range(rivalry.window - WINDOWS_OF_EXECUTION + 1, rivalry.window + 1)}
        running = {pid for pid, thread in rivalry.busy if windows <= busy_in[pid, thread]}
        if rivalry.busy:
            tally.check(len(running) < 2, "the vCPUs of two processes keep running", rivalry)


def copies_take_turns(history: History, tally: Tally) -> None:
    latest: dict[str, Run] = {}
    for run in sorted(history.runs, key=lambda run: run.first_ns):
        if earlier := latest.get(run.guest):
            tally.check(earlier.last_ns < run.first_ns, "their steps overlap", earlier, run)
        latest[run.guest] = run


def checksums_agree(history: History, tally: Tally) -> None:
    for call in history.served("checksum"):
        tally.check(call.reply["running"] == call.reply["memory"], "memory is not as written", call)
    for sightings in history.migrations.values():
        last = sightings[-1]
        sums = {last.fields["source_checksum"], last.fields["destination_checksum"]}
        if last.fields["outcome"] == "committed" and None not in sums:
            tally.check(len(sums) == 1, "a commit has unequal checksums", last)


def is_paused_birth(call: Call) -> bool:
    return call.verb in ("create", "restore") and call.body.get("state") == "paused"


def stops_travel(history: History, tally: Tally) -> None:
    for stop in history.stops:
        for earlier, later in pairwise(history.under(stop, "look")):
            if earlier.reply["host"] != later.reply["host"]:
                tally.check(is_shown(stop, later), "it stayed behind", stop.granted, earlier, later)
    known = {(stop.guest, stop.epoch) for stop in history.stops}
    # By name, since the reply that has the id may never have come.
    born_paused = {call.body.get("name") for call in history.calls if is_paused_birth(call)}
    births = {guest: made.reply["epoch"] for guest, made in history.guests.items()}
    for guest, looks in history.looks.items():
        suspends = [call for call in history.by_subject[guest] if call.verb == "suspend"]
        recoveries = [call for call in history.by_subject[guest] if call.verb == "recover"]
        unanswered = {c.request_id for c in suspends} - {c.request_id for c in suspends if c.final}
        for look in looks:
            asleep = look.reply["suspended_at"]
            asked = asleep is None or (guest, asleep) in known or unanswered
            pauses = [hold for hold in look.reply["holds"] if hold["kind"] == "pause"]
            if look.reply["name"] in born_paused:
                pauses = [hold for hold in pauses if hold["epoch"] != births.get(guest)]
            if any(call.sent < look.done for call in recoveries):
                pauses = [hold for hold in pauses if not is_doubt(hold)]
            sent = all(hold["request_id"] in history.commands for hold in pauses)
            tally.forbid(not (asked and sent), "nobody asked for this stop", look)


def crashed_destination_aborts(history: History, tally: Tally) -> None:
    crashes = [fault for fault in history.faults if fault.role == "host" and fault.kind in KILLS]
    for sightings in history.migrations.values():
        last = sightings[-1]
        for crash in crashes:
            if last.fields["to"] not in crash.nodes or not last.fields["outcome"]:
                continue
            earlier = [seen for seen in sightings if seen.call.done < crash.began]
            if not earlier or earlier[-1].fields["outcome"] or not earlier[-1].fields["sent_bytes"]:
                continue
            # The copy that was moving, unsealed after the crash: the commit had not come yet.
            looks = history.looks[last.fields["guest_id"]]
            pending = earlier[-1].call.sent
            sources = {look.reply["pid"] for look in within(looks, pending - 1, pending)}
            for look in within(looks, crash.struck, crash.ended):
                on_source = (
                    look.reply["host"] == last.fields["from"] and look.reply["pid"] in sources
                )
                if on_source and not has_hold(look, "migration"):
                    aborted = last.fields["outcome"] == "aborted"
                    tally.check(aborted, "it committed", earlier[-1], crash, look, last)
                    break
