"""Rules for final answers: `lost`, `not_found` and `too_late` need evidence."""

import math

from audit.faults import DISK_LOSSES
from audit.history import RECOVERY_S, History, has_hold, within
from audit.record import Call
from audit.rules.tally import Tally

# /proc is only sampled, so a process lives for longer than it is seen.
UNSEEN_S = 1.0


def is_lost(call: Call) -> bool:
    """A recovery that is refused as `lost` speaks of the file."""
    return call.verb != "recover" and (call.is_refused_as_lost or call.reply.get("state") == "lost")


def may_have_died(history: History, guest: str, call: Call | None = None) -> bool:
    """Whether a process of the guest was killed, and no other was seen to own it before the call."""
    sent, done = (call.sent, call.done) if call else (math.inf, math.inf)
    looks = history.looks.get(guest, [])
    return any(
        all(has_hold(look, "migration") for look in within(looks, fault.struck, sent))
        for fault in history.faults
        if guest in fault.killed_guests and fault.began < done
    )


def was_excused(history: History, hosts: set[str], call: Call) -> bool:
    """Whether one of the hosts was excused during a fault, and has not been back for long."""
    return any(
        excuse.sent < call.done and call.sent < fault.ended + RECOVERY_S
        for host in hosts
        for excuse in history.by_subject[host]
        if excuse.verb == "excuse"
        for fault in history.faults_during(excuse.sent, excuse.done)
        if host in fault.nodes
    )


def nobody_speaks_for(history: History, guest: str, call: Call) -> bool:
    """Whether the ledger forgot, and the guest has died or its host was excused."""
    if not history.ledger_forgot(history.guests[guest].sent - RECOVERY_S, call.done):
        return False
    return may_have_died(history, guest, call) or was_excused(
        history, history.hosts_of(guest), call
    )


def deletion_may_be_forgotten(history: History, guest: str, by: float) -> bool:
    """The cases under "Deletion" in docs/guarantees.md, for a deletion that was answered."""
    deletes = [it for it in history.by_subject[guest] if it.verb == "delete" and it.sent < by]
    asked = [it for it in deletes if it.ok or it.unknown]
    if not asked:
        return False
    began = asked[0].sent
    forgot = history.ledger_forgot(began, by)
    # A lost guest's deletion is acknowledged once the ledger and any one host's disk have it.
    emptied = {host for host in history.hosts if history.disk_lost(host, began, by)}
    if forgot and emptied and history.was_killed(guest, 0, by):
        return True
    answered = min([by, *(it.done for it in asked if it.ok)])
    away = history.faults_during(began - RECOVERY_S, answered, ("controller", "ledger"))
    return bool((forgot or away) and emptied & history.last_hosts_of(guest, began))


def losses_told(history: History) -> list[tuple[str, Call]]:
    """Each guest that a reply called lost, with that reply."""
    told = [(call.subject, call) for call in history.calls if is_lost(call)]
    for call in history.served("guests"):
        told += [(listed["id"], call) for listed in call.reply["guests"] if listed["lost"]]
    return told


def may_come_back(history: History, guest: str, call: Call) -> bool:
    """Whether it restarts, or a move had saved it for an unasked recovery and it was not back."""
    return history.was_restarted(guest, 0, call.done) or any(
        saved == guest
        and began < call.done
        and not any(within(history.looks[guest], landed, call.sent))
        for saved, began, landed in history.recovered_unasked
    )


def was_born_lost(history: History, guest: str) -> bool:
    """Its host was retired before its create was answered, which then counts as made."""
    made = history.guests[guest]
    asked = history.commands[made.request_id][0].sent
    return made.reply["state"] == "lost" and any(
        call.verb == "retire" and call.ok and asked < call.done and call.sent < made.done
        for call in history.by_subject[made.reply["host"]]
    )


def lost_is_true(history: History, tally: Tally) -> None:
    for guest, call in losses_told(history):
        if guest not in history.guests or call.done > history.first_sent(guest, "delete"):
            continue
        has_cause = may_have_died(history, guest, call) or was_born_lost(history, guest)
        tally.check(has_cause, "it is lost, and nothing killed it", call)
        for alive in within(history.looks[guest], call.done, math.inf):
            recoveries = [c for c in history.by_subject[guest] if c.verb == "recover"]
            recovered = may_come_back(history, guest, call) or any(
                (c.ok or c.unknown) and c.sent < alive.done and c.may_act_after(call.sent)
                for c in recoveries
            )
            tally.forbid(not recovered, "it was called lost, and lives", call, alive)
            break
    for call in history.served("drain_status"):
        for lost in call.reply["lost"]:
            killed = history.was_killed(lost["guest_id"], 0, call.done)
            forgotten = deletion_may_be_forgotten(history, lost["guest_id"], call.done)
            tally.forbid(
                not (killed or forgotten), "a drain lost a guest that nothing killed", call
            )
    for guest, made in history.guests.items():
        seen = any(copy.guest == guest for copy in history.copies)
        if seen and history.first_sent(guest, "delete") == math.inf:
            tally.forbid(not may_have_died(history, guest), "it has vanished", made)


def not_found_is_true(history: History, tally: Tally) -> None:
    files = {call.reply["id"]: call for call in history.served("snapshot")}
    for call in history.calls:
        subject = call.body["guest"] if call.verb == "migrate" else call.subject
        if call.code != "not_found":
            continue
        if (made := history.guests.get(subject)) and made.done < call.sent:
            deleted = history.first_sent(subject, "delete") < call.done
            gone = deleted or nobody_speaks_for(history, subject, call)
            tally.check(gone, "a guest that nobody deleted is not found", made, call)
        elif (taken := files.get(subject)) and taken.done < call.sent:
            tally.check(file_may_be_gone(history, taken, call), "the file is gone", taken, call)
        elif call.via in history.hosts:
            continue
        elif subject in history.hosts and not call.body.keys() & {"id", "drain"}:
            tally.forbid(True, "a host that has joined is not found", call)
        elif call.verb == "migration" and (shown := history.migrations.get(subject)):
            forgot = history.ledger_forgot(shown[0].call.sent - RECOVERY_S, call.done)
            tally.forbid(not forgot, "a migration is not found", shown[0], call)


def file_may_be_gone(history: History, taken: Call, call: Call) -> bool:
    host = taken.reply["host"]
    return (
        history.first_sent(taken.reply["id"], "delete_snapshot") < call.done
        or history.disk_lost(host, taken.sent, call.done)
        or history.first_sent(host, "retire", served=True) < call.done
        or was_excused(history, {host}, call)
    )


def unseen_file_may_be_lost(history: History, call: Call) -> bool:
    """Whether a try that nobody saw succeed may have left its file on a disk that was then lost.

    The call itself may have, if it went through a controller, which repeats what gets no answer.
    """
    tries = [
        it
        for it in history.commands[call.request_id]
        if it.unknown or (it.via not in history.hosts and (it.code == "lost" or it is call))
    ]
    return any(
        tried.sent <= fault.struck
        and (tried.via == copy.host or tried.via not in history.hosts)
        and copy.first_seen - UNSEEN_S < fault.struck
        and tried.sent < copy.last_seen + UNSEEN_S
        for fault in history.faults
        if fault.kind in DISK_LOSSES and fault.began < call.done
        for copy in history.copies
        if copy.guest == call.subject and copy.host in fault.nodes
        for tried in tries
    )


def too_late_is_true(history: History, tally: Tally) -> None:
    """A cancel's is judged with its migration's outcome."""
    for call in history.calls:
        if call.code != "too_late":
            continue
        if call.verb == "pause":
            withdrawals = history.naming[call.subject, "resume", call.request_id]
            others = [it for it in history.commands[call.request_id] if it.unknown]
            withdrawn = any(it.sent < call.done for it in withdrawals + others)
            tally.check(withdrawn, "nobody had withdrawn the pause", call)
        elif call.verb == "snapshot":
            taken = [it for it in history.commands[call.request_id] if it.ok]
            if taken:
                gone = file_may_be_gone(history, taken[0], call)
            else:
                gone = unseen_file_may_be_lost(history, call)
            tries = history.commands[call.request_id]
            tally.check(gone, "the snapshot was neither deleted nor lost", *tries[-4:])
        elif call.verb == "recover":
            calls = history.by_subject[call.subject]
            waiting = [it for it in calls if it.verb == "look" and it.reply.get("rescued")]
            rescued = {it.reply["rescued"] for it in waiting if it.done < call.sent}
            still = [it for it in waiting if it.sent > call.done and it.reply["rescued"] in rescued]
            tally.check(not still, "its saved copy was waiting to be recovered", call, *still[:1])
