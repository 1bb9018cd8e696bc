"""Rules for migrations."""

from collections import defaultdict
from itertools import pairwise

from audit.faults import KILLS, POWER_CUTS
from audit.history import EPOCH_JUMP, RECOVERY_S, History, Sighting, has_hold, seconds, within
from audit.record import Call
from audit.rules.holds import is_shown
from audit.rules.tally import Tally

# A stopped vCPU may wake to find the gate closed, but not in this many windows in a row.
WINDOWS_OF_EXECUTION = 4
MOST_FINAL_PAUSES = 4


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


def verdict_may_wait(history: History, first: Sighting, seen: Sighting) -> bool:
    """For the control plane, or for a silent host if the other cannot pledge the outcome."""
    lately, now = seen.call.sent - RECOVERY_S, seen.call.done
    if history.faults_during(lately, now, ("controller", "ledger")):
        return True
    silenced = [it for it in history.faults_during(lately, now) if it.kind != "cut_path"]
    wiped = [it for it in history.faults_during(history.began(first), now) if it.kind in POWER_CUTS]
    away = {host for fault in silenced + wiped for host in fault.nodes}
    hosts, span = {seen.fields["from"], seen.fields["to"]}, (history.began(first), now)
    if hosts <= away:
        return True
    # The source died sealed, the ledger may have lost a pledge, or the silent host was asked for one.
    source, faults = seen.fields["from"], history.faults_during(*span)
    # Known issue: hung-destination-holds-outcome. So a frozen process counts as a silent host.
    silent = hosts & {host for it in silenced if it.kind != "kill_guest" for host in it.nodes}
    died = any(source in it.nodes and seen.fields["guest_id"] in it.killed_guests for it in faults)
    restarted = any(
        it.role == "ledger" or (it.role == "controller" and it.kind in KILLS) for it in faults
    )
    due = first.call.done - first.fields["elapsed_s"] + first.fields["deadline_s"]
    late = [it for it in history.faults_during(due - 1, now) if it.kind != "cut_path"]
    asked = hosts <= {host for it in late for host in it.nodes}
    return bool((silent and (restarted or asked)) or (died and seen.fields["to"] in silent))


def final_pauses_are_few(history: History, tally: Tally) -> None:
    epochs: dict[str, set[int]] = defaultdict(set)
    for call in history.served("history"):
        for event in call.reply["events"]:
            if event["what"] == "held" and event["kind"] == "migration":
                taken = epochs[event["holder"]]
                taken.add(event["epoch"])
                tally.check(len(taken) <= MOST_FINAL_PAUSES, "it was paused again", taken, call)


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
    doubled = defaultdict(set)
    for rivalry in history.rivalries:
        if len(rivalry.busy) > 1:
            doubled[rivalry.guest].add(rivalry.window)
        windows = range(rivalry.window - WINDOWS_OF_EXECUTION + 1, rivalry.window + 1)
        if rivalry.busy:
            both = doubled[rivalry.guest].issuperset(windows)
            tally.check(not both, "the vCPUs of two processes keep running", rivalry)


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
        unanswered = {c.request_id for c in suspends} - {c.request_id for c in suspends if c.final}
        for look in looks:
            asleep = look.reply["suspended_at"]
            asked = asleep is None or (guest, asleep) in known or unanswered
            pauses = [hold for hold in look.reply["holds"] if hold["kind"] == "pause"]
            if look.reply["name"] in born_paused:
                pauses = [hold for hold in pauses if hold["epoch"] != births.get(guest)]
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
