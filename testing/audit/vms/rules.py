"""The rules for the storm of VMs. They know a VM by its name, which outlasts its ids."""

import math
from collections.abc import Iterator
from itertools import pairwise

from audit.faults import POWER_CUTS
from audit.history import History, is_doubt, within
from audit.record import Call, Copy, Fault
from audit.rules import RULES as ALL_RULES
from audit.rules import cordons, handoffs, holds, moves, order, placement, replies
from audit.rules.absence import is_lost
from audit.rules.tally import Rule, Tally

# A guest stores its status once in four writes to its first disk.
STORED_WITHIN_WRITES = 5
OWN_HOLDS = ("migration", "reboot")


def answers(history: History) -> dict[str, list[Call]]:
    vms = {call.subject for call in history.served("ask")}
    return {vm: [it for it in history.by_subject[vm] if it.verb == "ask" and it.ok] for vm in vms}


def names(history: History) -> dict[str, str]:
    listed = (guest for call in history.served("guests") for guest in call.reply["guests"])
    return {guest["id"]: guest["name"] for guest in listed}


def looks_at(history: History, vm: str) -> list[Call]:
    looks = (it for looks in history.looks.values() for it in looks if it.reply["name"] == vm)
    return sorted(looks, key=lambda look: look.sent)


def may_stay(history: History, vm: str) -> bool:
    return any(
        (made.body["name"], made.body.get("if_pinned")) == (vm, "shutdown")
        for made in history.guests.values()
    )


def spans(history: History, *verbs: str) -> Iterator[tuple[float, float]]:
    """From each drain's or rollout's order until its cancel was answered."""
    for command, ordered in history.granted(*verbs):
        calls = history.by_subject[ordered.reply["id"]]
        cancels = [it.done for it in calls if it.verb.startswith("cancel") and not it.unknown]
        yield command[0].sent, max(cancels, default=math.inf)


def overlaps(start: float, end: float, others: Iterator[tuple[float, float]]) -> bool:
    return any(began <= end and start <= ended for began, ended in others)


def deaths(history: History, vm: str, start: float, end: float) -> list[Fault]:
    """The faults that killed a copy, but for one in which the VM did not go on."""

    def was_spare(fault: Fault) -> bool:
        for sightings in history.migrations.values():
            move = sightings[-1].fields
            home = {"source": move["from"], "destination": move["to"]}.get(move["landed"])
            if move["guest"] != vm or not home or home in fault.nodes:
                continue
            open_until = max(
                (it.call.sent for it in sightings if not it.fields["landed"]), default=0
            )
            if sightings[0].call.done < fault.began and fault.struck < open_until:
                return True
        return False

    def was_given_up(fault: Fault) -> bool:
        """One QEMU was killed in a takeover or a return, and the other's manager has the VM."""
        was_ours = len(fault.killed_guests) > 1  # Only ours has an id too.
        for owners in history.owners:
            if fault.kind == "kill_guest" and owners.vm == vm and fault.struck < owners.at:
                calls = within(history.by_subject[vm], 0, owners.at)
                changes = [call for call in calls if call.verb == owners.after][-1:]
                was_during = any(it.sent < fault.began and fault.struck < it.done for it in changes)
                return was_during and was_ours != bool(owners.guests)
        return False

    faults = [it for it in history.faults_during(start, end) if vm in it.killed_guests]
    return [fault for fault in faults if not (was_spare(fault) or was_given_up(fault))]


def no_write_is_lost(history: History, tally: Tally) -> None:
    for calls in answers(history).values():
        this_boot: list[Call] = []
        for earlier, later in pairwise(calls):
            then, now = earlier.reply, later.reply
            this_boot.append(earlier)
            tally.forbid(
                now["errors"] > then["errors"], "a page or a block differs", earlier, later
            )
            if now["boots"] == then["boots"] and then["disk_writes"] >= STORED_WITHIN_WRITES:
                rises = all(now[key] >= then[key] for key in ("writes", "disk_writes", "flushed"))
                tally.check(rises, "its memory or its first disk went back", earlier, later)
            elif now["boots"] != then["boots"]:
                stored_by = then["disk_writes"] - STORED_WITHIN_WRITES
                stored = [it for it in this_boot if it.reply["disk_writes"] <= stored_by][-1:]
                is_current = all(now["flushed"] >= it.reply["flushed"] for it in stored)
                is_current = is_current and now["boots"] > then["boots"]
                tally.check(is_current, "a stale disk has booted", *stored, later)
                this_boot = []
        tally.forbid(calls[0].reply["errors"], "a page or a block differs", calls[0])


def memory_is_never_found_to_differ(history: History, tally: Tally) -> None:
    for sightings in history.migrations.values():
        if comparison := sightings[-1].fields.get("comparison"):
            tally.check(comparison != "differed", "the move lost a write", sightings[-1])


def boot_is_kept(history: History, tally: Tally) -> None:
    for vm, calls in answers(history).items():
        shutdowns = [
            (it.asked, it.over) for it in history.rests if (it.vm, it.kind) == (vm, "shutdown")
        ]
        if may_stay(history, vm):
            shutdowns += spans(history, "rollout")
        for earlier, later in pairwise(calls):
            if boots := later.reply["boots"] - earlier.reply["boots"]:
                # A guest answers for a moment after its button has been pressed.
                start, end = earlier.sent - 1, later.done
                causes = len(deaths(history, vm, start, end))
                causes += sum(began <= end and start <= ended for began, ended in shutdowns)
                tally.check(boots <= causes, "it has booted without a cause", earlier, later)
            else:
                tally.evidence += 1


def stops_last(history: History, tally: Tally) -> None:
    for rest in history.rests:
        # libvirt forgets a pause when the domain's QEMU dies.
        died = deaths(history, rest.vm, rest.asked, rest.until) if rest.in_libvirt else []
        until = min([rest.until, *(fault.began for fault in died)])
        for call in within(history.by_subject[rest.vm], rest.began, until):
            if call.verb == "ask":
                tally.check(not call.ok, "it has answered its client", rest, call)
        state = {"pause": "paused", "shutdown": "stopped"}[rest.kind]
        for look in within(looks_at(history, rest.vm), rest.began, until):
            # A rollout may have shut it down just before.
            is_off = look.reply["state"] == "stopped" and may_stay(history, rest.vm)
            is_still = (look.reply["state"] == state or is_off) and not look.reply["executing"]
            tally.check(is_still, f"it is not {state}", rest, look)


def stops_are_asked_for(history: History, tally: Tally) -> None:
    for vm in answers(history):
        rests = [rest for rest in history.rests if rest.vm == vm]
        rollouts = list(spans(history, "rollout")) if may_stay(history, vm) else []
        for look in looks_at(history, vm):
            asked = {it.kind for it in rests if it.asked <= look.done and look.sent <= it.over}
            # It is started after the rollout's end, which `a VM runs` sees to.
            if any(began <= look.done for began, _ in rollouts):
                asked.add("shutdown")
            for hold in look.reply["holds"]:
                if is_doubt(hold):
                    has_died = history.was_killed(vm, 0, look.done)
                    tally.check(has_died, "it is in doubt, and never died", look)
                elif hold["kind"] not in OWN_HOLDS:
                    kind = "shutdown" if hold["kind"] == "power_off" else hold["kind"]
                    tally.check(kind in asked, "nobody asked for this stop", look)


def has_one_owner(history: History, tally: Tally) -> None:
    for owners in history.owners:
        tally.check(len(owners.guests) + len(owners.domains) == 1, "it has not one owner", owners)
        calls = within(history.by_subject[owners.vm], 0, owners.at)
        tries = [call for call in calls if call.verb == owners.after]
        if not tries or tries[-1].unknown:
            continue
        answer = tries[-1]
        # A drain or a rollout takes domains over by itself.
        if owners.guests and overlaps(
            answer.sent - 20, owners.at, spans(history, "drain", "rollout")
        ):
            continue
        is_ours = answer.ok == (answer.verb == "import")
        tally.check(is_ours == bool(owners.guests), "the answer names the other", answer, owners)


def was_autostarted(history: History, qemu: Copy, since: float) -> bool:
    """A domain that libvirt alone had, shut off, and that it started when the patch rebooted."""
    before = [it for it in history.owners if it.vm == qemu.guest and it.at < qemu.first_seen]
    vms = names(history)
    others = [it for it in history.copies if vms.get(it.guest, it.guest) == qemu.guest]
    has_rebooted = any(
        it.kind in POWER_CUTS and qemu.host in it.nodes
        for it in history.faults_during(since, qemu.first_seen)
    )
    was_off = not any(it.first_seen < qemu.first_seen and since < it.last_seen for it in others)
    return has_rebooted and was_off and any(it.domains == [qemu.host] for it in before[-1:])


def patched_hosts_are_empty(history: History, tally: Tally) -> None:
    vms = names(history)
    for _, begun in history.granted("begin"):
        host = begun.subject
        calls = within(history.by_subject[host], begun.done, math.inf)
        until = next((call.sent for call in calls if call.verb == "finish"), math.inf)
        tally.evidence += 1
        for copy in history.copies:
            if copy.host != host or copy.last_seen <= begun.done or until <= copy.first_seen:
                continue
            # A QEMU goes by its VM's name. A stopped VM has one only for a moment as it comes back.
            vm, is_qemu = vms.get(copy.guest, copy.guest), copy.guest not in vms
            if is_qemu and was_autostarted(history, copy, begun.done):
                continue
            is_off = not is_qemu or history.was_killed(vm, begun.done, copy.first_seen)
            tally.check(may_stay(history, vm) and is_off, "a VM is on it", begun, copy)
            for call in within(history.by_subject[vm], begun.done, until):
                tally.forbid(call.verb == "ask" and call.ok, "a VM runs on it", begun, call)
            for look in within(looks_at(history, vm), begun.done, until):
                tally.check(look.reply["state"] == "stopped", "a VM on it is not off", begun, look)


def lost_has_a_cause(history: History, tally: Tally) -> None:
    vms = names(history)
    heard = answers(history)
    for call in history.calls:
        if call.verb == "look" and is_lost(call) and (vm := vms.get(call.subject)):
            alive = max(
                (it.sent for it in history.looks[call.subject] if it.done < call.sent), default=0
            )
            alive = min(alive, max((it.sent for it in heard[vm] if it.done < call.sent), default=0))
            tally.check(history.was_killed(vm, alive, call.done), "nothing has killed it", call)


SHARED = (
    holds.answered_in_time,
    holds.none_left_behind,
    moves.end_by_deadline,
    moves.final_pauses_are_few,
    moves.outcome_is_true,
    moves.one_copy_executes,
    handoffs.landed_is_true,
    order.nothing_goes_back,
    order.epochs_are_fresh,
    cordons.last_until_ended,
    cordons.safe_stays_empty,
    replies.state_is_derived,
    replies.have_their_shape,
    placement.limits_are_kept,
)
OWN: dict[str, Rule] = {
    "P3 a VM loses no write to its memory, and no flushed one": no_write_is_lost,
    "P3 no comparison finds a difference": memory_is_never_found_to_differ,
    "P6, P8, P9 a VM boots again only with cause": boot_is_kept,
    "P1, P4, P9 a paused or stopped VM stays so": stops_last,
    "P4, P8 a VM has no stop that nobody asked for": stops_are_asked_for,
    "P9 a VM has one owner, as the answer says": has_one_owner,
    "P7 a host is patched with no VM but those that may stay, and are off": patched_hosts_are_empty,
    "a VM is lost only with cause": lost_has_a_cause,
}
RULES = OWN | {promise: rule for promise, rule in ALL_RULES.items() if rule in SHARED}
