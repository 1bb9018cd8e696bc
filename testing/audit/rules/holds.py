"""Rules for pauses, holds and suspensions."""

import math
from collections import defaultdict
from itertools import pairwise

from audit.faults import STOPS_DAEMON
from audit.history import History, Stop, has_hold, within
from audit.record import Call
from audit.rules.tally import Tally

PAUSE_LIMIT_S = 2.0
# The documents say "as soon as" and "when it is over". On a healthy cluster this is far more.
PROMPTLY_S = 3.0
# "Late calls": the longest after its error that a command may still act.
LATE_LIMIT_S = 2.0
# A restart sets each count of steps to a multiple of this.
STEPS_JUMP = 10**12
REBOOTS_JUMP = 10**9


def answered_in_time(history: History, tally: Tally) -> None:
    for call in history.calls:
        if call.verb != "pause" or not (call.status or call.took):
            continue
        faults = history.faults_during(call.sent, call.done)
        if not any(call.via in fault.nodes and fault.kind in STOPS_DAEMON for fault in faults):
            tally.check(call.took <= PAUSE_LIMIT_S, "the answer took over 2 s", call, *faults)


def is_shown(stop: Stop, look: Call) -> bool:
    if stop.granted.verb == "suspend":
        return bool(look.reply["suspended_at"] == stop.epoch)
    return any(hold["epoch"] == stop.epoch for hold in look.reply["holds"])


def counted(look: Call) -> list[int]:
    """Its counts, without what recoveries have skipped."""
    steps = [steps % STEPS_JUMP for steps in look.reply["steps"]]
    return [*steps, look.reply["reboots"] % REBOOTS_JUMP]


def check_still(history: History, tally: Tally, stop: Stop) -> None:
    looks = history.under(stop, "look")
    for look in looks:
        in_force = is_shown(stop, look) and not look.reply["executing"]
        tally.forbid(not in_force, "it ended early", stop.granted, look)
    for earlier, later in pairwise(looks):
        same = all(earlier.reply[key] == later.reply[key] for key in ("steps", "reboots"))
        if history.was_restarted(stop.guest, earlier.sent, later.done):
            same = same or all(steps % STEPS_JUMP == 0 for steps in later.reply["steps"])
        if history.was_recovered(stop.guest, earlier.sent, later.done):
            same = same or counted(earlier) == counted(later)
        tally.check(same, "a vCPU stepped", stop.granted, earlier, later)
    for earlier, later in pairwise(history.under(stop, "checksum", "snapshot")):
        sums = {call.reply.get("memory") or call.reply["checksum"] for call in (earlier, later)}
        tally.check(len(sums) == 1, "memory changed", stop.granted, earlier, later)


def still_under_holds(history: History, tally: Tally) -> None:
    for stop in history.stops:
        if stop.granted.verb == "pause":
            check_still(history, tally, stop)


def sleepers_stay_asleep(history: History, tally: Tally) -> None:
    for stop in history.stops:
        if stop.granted.verb == "suspend":
            check_still(history, tally, stop)


def end_only_as_promised(history: History, tally: Tally) -> None:
    for stop in history.stops:
        renewals = history.naming[stop.guest, "renew", stop.epoch]
        for call in stop.endings + (renewals if stop.granted.verb == "pause" else []):
            rivals = [e for e in stop.endings if e.request_id != call.request_id]
            if call.final and not any(rival.sent < call.done for rival in rivals):
                lapsed = call.code == "hold_lapsed" and (
                    call.done >= stop.lapses_from
                    or stop.lapses_from < math.inf
                    and history.was_recovered(stop.guest, stop.granted.done, call.done)
                )
                asked = history.commands.get(call.request_id, [call])[0].sent
                if history.was_restarted(stop.guest, asked, call.done) and call.code == "too_old":
                    continue
                died = history.was_restarted(stop.guest, stop.granted.done, asked)
                if died and call.verb == "resume":
                    tally.check(call.code == "hold_lapsed", "it hid a death", stop.granted, call)
                else:
                    tally.check(call.ok or lapsed, "its holder found it gone", stop.granted, call)
        if stop.lapses_by == math.inf:
            continue
        ends = min([math.inf, *(ending.done for ending in stop.endings if ending.final)])
        for look in within(history.looks[stop.guest], stop.lapses_by + PROMPTLY_S, ends):
            if is_shown(stop, look) and not history.faults_during(stop.granted.sent, look.done):
                tally.forbid(not has_hold(look, "migration"), "it never lapsed", stop.granted, look)


def none_left_behind(history: History, tally: Tally) -> None:
    showing: dict[str, list[Call]] = defaultdict(list)
    for looks in history.looks.values():
        for look in looks:
            for hold in look.reply["holds"]:
                showing[hold["request_id"]].append(look)
    for request_id, command in history.commands.items():
        if command[0].verb != "pause":
            continue
        over = [c for c in history.naming[command[0].subject, "resume", request_id] if c.final]
        if not any(call.ok or (call.unknown and not call.reply.get("unsent")) for call in command):
            over.append(command[-1])
        for ended in over:
            later = [look for look in showing[request_id] if look.sent > ended.done]
            tally.check(not later, "the hold is still there", *command, ended, *later[:1])
        if len(command) == 1 and command[0].code == "unreachable":
            check_withdrawn(history, tally, command[0], showing[request_id])
    for stop in history.stops:
        for ended in [ending for ending in stop.endings if ending.final][:1]:
            looks = history.looks[stop.guest]
            later = [
                look for look in within(looks, ended.done, ended.done + 5) if is_shown(stop, look)
            ]
            tally.check(not later, "it outlasted its end", stop.granted, ended, *later[:1])


def check_withdrawn(history: History, tally: Tally, pause: Call, showing: list[Call]) -> None:
    """A daemon that answered `unreachable`, and lives, withdraws the pause by itself."""
    for look in showing:
        since = look.sent - PROMPTLY_S
        was_there = showing[0].done < since and pause.done < since
        died = any(pause.via in f.nodes for f in history.faults_during(pause.sent, look.done))
        if was_there and not died:
            calm = not history.faults_during(since, look.done, ["host"])
            tally.forbid(calm, "nobody withdrew the pause", pause, showing[0], look)


def stale_endings_refused(history: History, tally: Tally) -> None:
    stops = {(stop.guest, stop.epoch): stop for stop in history.stops}
    for (guest, verb, epoch), calls in list(history.naming.items()):
        stop = stops.get((guest, epoch)) if isinstance(epoch, int) else None
        if verb == "renew" or stop is None:
            continue
        fits = (stop.granted.verb, verb) in (("pause", "resume"), ("suspend", "wake"))
        accepted = {call.request_id: call for call in calls if call.ok}
        if len(accepted) > fits or any(call.final and not call.ok for call in calls):
            breach = "it was ended twice, or by the wrong verb"
            tally.check(len(accepted) <= fits, breach, stop.granted, *accepted.values())


def late_commands_expire(history: History, tally: Tally) -> None:
    """A wake or resume that was answered `unreachable`, and had not acted in time, never does."""
    for stop in history.stops:
        endings = sorted(stop.endings, key=lambda call: call.sent)
        if not endings or endings[0].code != "unreachable":
            continue
        failed, looks = endings[0], history.looks[stop.guest]
        limit = failed.done + LATE_LIMIT_S
        until = min([stop.lapses_from, *(call.sent for call in endings[1:])])
        hosts = {look.reply["host"] for look in list(within(looks, 0, failed.sent))[-1:]}
        too_late = False
        for look in within(looks, limit, until):
            too_late = too_late or any(
                fault.kind in ("freeze", "freeze_daemon", "deafen", "partition")
                and fault.struck < failed.sent
                and limit < fault.healing
                and failed.via not in history.hosts
                and hosts == {look.reply["host"]} <= set(fault.nodes)
                for fault in history.faults
            )
            if too_late:
                tally.check(is_shown(stop, look), "it acted late", stop.granted, failed, look)
            too_late = too_late or is_shown(stop, look)
