"""Rules for the lives of guests, snapshots and hosts."""

import math
from collections import defaultdict

from audit.history import RECOVERY_S, History, has_hold, within
from audit.record import Call
from audit.rules.tally import Tally

# docs/guarantees.md: after this long, the host's disk is enough to acknowledge a deletion.
LEDGER_PATIENCE_S = 0.4


def is_lost(call: Call) -> bool:
    return call.code == "lost" or call.reply.get("state") == "lost"


def may_have_died(history: History, guest: str, by: float) -> bool:
    """Whether a process of the guest lost power, and no other was seen to own it afterwards."""
    return any(
        all(has_hold(look, "migration") for look in within(looks, fault.struck, math.inf))
        for fault in history.faults
        if guest in fault.killed_guests and fault.began < by
        for looks in [history.looks.get(guest, [])]
    )


def nobody_speaks_for(history: History, guest: str, call: Call) -> bool:
    """Whether the ledger forgot, and the guest has died or its host may not have reported since."""
    faults = history.faults_during(history.guests[guest].sent - RECOVERY_S, call.done)
    losses = [fault.began for fault in faults if fault.ledger_forgot]
    if not losses:
        return False
    hosts, lately = history.hosts_of(guest), max(min(losses), call.sent - RECOVERY_S)
    cut_off = any(r.subject in hosts and r.sent < call.done for r in history.served("revoke_host"))
    silent = cut_off or history.struck(hosts, lately, call.done)
    return silent or may_have_died(history, guest, call.done)


def deletion_may_be_forgotten(history: History, guest: str, by: float) -> bool:
    """The cases under "Deletion" in docs/guarantees.md, for a deletion that was answered."""
    asked = [call.sent for call in history.by_subject[guest] if call.verb == "delete"]
    if not asked:
        return False
    began = asked[0]
    if history.ledger_forgot(began, by) and may_have_died(history, guest, by):
        return True
    ledger_away = history.faults_during(began - RECOVERY_S, by, ("controller", "ledger"))
    disk_lost = any(history.disk_lost(host, began, by) for host in history.hosts_of(guest))
    return bool(ledger_away) and disk_lost


def lost_only_with_machine(history: History, tally: Tally) -> None:
    for guest, made in history.guests.items():
        calls = history.by_subject[guest]
        deleted = min([math.inf, *(call.sent for call in calls if call.verb == "delete")])
        for call in calls:
            lost = is_lost(call)
            if call.done > deleted or not (lost or call.code == "not_found"):
                continue
            if lost:
                died = may_have_died(history, guest, call.done)
                tally.check(died, "it is lost, though its machine lives", call)
            else:
                forgotten = nobody_speaks_for(history, guest, call)
                tally.forbid(not forgotten, "a guest that nobody deleted is not found", made, call)
        last_seen = max([0, *(copy.last_seen for copy in history.copies if copy.guest == guest)])
        if last_seen and deleted == math.inf:
            tally.forbid(not may_have_died(history, guest, math.inf), "it has vanished", made)


def deleted_stays_deleted(history: History, tally: Tally) -> None:
    for deleted in history.served("delete"):
        for call in within(history.by_subject[deleted.subject], deleted.done, math.inf):
            # Its past migrations and its snapshots stay listed.
            if call.ok and call.verb in ("guest_migrations", "guest_snapshots"):
                continue
            if call.verb != "delete" and call.status:
                lost = is_lost(call)
                tally.check(lost or not call.ok, "it answers after its deletion", deleted, call)
                if lost and not deletion_may_be_forgotten(history, deleted.subject, call.done):
                    tally.forbid(True, "it is lost after its deletion", deleted, call)


def ledger_may_lack(history: History, deleted: Call, by: float) -> bool:
    """Whether only the host's disk may have had an acknowledged deletion."""
    lately = deleted.sent - RECOVERY_S
    was_slow = deleted.done - deleted.sent >= LEDGER_PATIENCE_S
    was_away = history.faults_during(lately, deleted.done, ("controller", "ledger"))
    return was_slow or bool(was_away) or history.ledger_forgot(lately, by)


def deleted_is_not_moved(history: History, tally: Tally) -> None:
    deletions: dict[str, list[Call]] = defaultdict(list)
    for deleted in history.served("delete"):
        deletions[deleted.subject].append(deleted)
    for call in history.calls:
        if call.verb == "migrate" and call.code == "not_found":
            tally.evidence += any(
                deleted.done < call.sent and not ledger_may_lack(history, deleted, call.done)
                for deleted in deletions.get(call.body["guest"], [])
            )
    # A repeat may only show what its first delivery began.
    ordered = {
        call.reply["id"]: history.commands.get(call.request_id, [call])[0].sent
        for call in history.served("migrate", "drain")
    }
    for migration, sightings in history.migrations.items():
        first = min(sightings, key=lambda seen: seen.call.done)
        not_before = ordered.get(first.fields["drain"] or migration, -math.inf)
        for deleted in deletions.get(first.fields["guest_id"], []):
            if deleted.done < not_before:
                excused = ledger_may_lack(history, deleted, first.call.done)
                tally.check(excused, "a migration began after its deletion", deleted, first)
                committed = [seen for seen in sightings if seen.fields["outcome"] == "committed"]
                tally.forbid(committed, "it moved after its deletion", deleted, *committed[:1])


def snapshots_restore(history: History, tally: Tally) -> None:
    # One that a source saved by itself shows only in a list.
    checksums = {
        file["id"]: (call, file["checksum"])
        for verb in ("guest_snapshots", "snapshot")
        for call in history.served(verb)
        for file in call.reply.get("snapshots", [call.reply])
    }
    for _, restored in history.granted("restore"):
        taken, checksum = checksums[restored.subject]
        for call in history.by_subject[restored.reply["id"]]:
            if call.verb == "checksum" and call.ok:
                same = call.reply["memory"] == checksum
                tally.check(same, "the file holds other memory", taken, call)
    snapshots = {call.reply["id"]: call for call in history.served("snapshot")}
    for call in history.calls:
        if call.verb == "restore" and call.code == "not_found" and call.subject in snapshots:
            taken = snapshots[call.subject]
            disk_lost = history.disk_lost(taken.reply["host"], taken.sent, call.done)
            forgot = history.ledger_forgot(taken.sent - RECOVERY_S, call.done)
            tally.forbid(not (disk_lost or forgot), "the file is gone", taken, call)


def cordons_last(history: History, tally: Tally) -> None:
    listings = list(history.served("hosts"))
    for command, cordon in history.granted("cordon", "drain"):
        if cordon.body.get("dry_run"):
            continue
        for host in cordon.body.get("hosts", [cordon.subject]):
            lifts = [call for call in history.by_subject[host] if call.verb == "uncordon"]
            until = min([math.inf, *(c.sent for c in lifts if may_land_after(c, command[0].sent))])
            for listing in within(listings, cordon.done, until):
                for shown in listing.reply["hosts"]:
                    if shown["name"] == host:
                        tally.check(shown["cordoned"], "the cordon is gone", cordon, listing)


def may_land_after(call: Call, time: float) -> bool:
    return call.done + (2 * RECOVERY_S if call.unknown else 0) > time


def safe_means_empty(history: History, tally: Tally) -> None:
    for call in history.served("hosts", "drain_status", "cordon", "uncordon"):
        for host in call.reply.get("hosts", [call.reply]):
            if not host["safe_to_reboot"]:
                continue
            fit = host.get("cordoned", True) and host.get("state", "up") == "up"
            tally.forbid(not fit, "it is silent or has no cordon", call)
            present = [
                copy
                for copy in history.copies
                if copy.host == host["name"]
                if copy.first_seen < call.sent and call.done < copy.last_seen
            ]
            tally.check(not present, "it has a guest process", call, *present)
