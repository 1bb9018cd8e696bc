"""Rules for deletions, snapshots and reused names."""

import math
from collections import defaultdict

from audit.history import RECOVERY_S, History, within
from audit.record import Call
from audit.rules.absence import deletion_may_be_forgotten, file_may_be_gone, is_lost
from audit.rules.tally import Tally

# docs/guarantees.md: after this long, the host's disk is enough to acknowledge a deletion.
LEDGER_PATIENCE_S = 0.4


def deleted_stays_deleted(history: History, tally: Tally) -> None:
    for deleted in history.served("delete"):
        for call in within(history.by_subject[deleted.subject], deleted.done, math.inf):
            # Its past migrations and its snapshots stay listed.
            if call.ok and call.verb in ("guest_migrations", "guest_snapshots"):
                continue
            if call.verb == "snapshot" and history.commands[call.request_id][0].sent < deleted.done:
                continue  # A repeat may still get the file.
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
        if restored.subject not in checksums:
            continue  # Of a guest whose calls the history leaves out.
        taken, checksum = checksums[restored.subject]
        for call in history.by_subject[restored.reply["id"]]:
            if call.verb == "checksum" and call.ok:
                same = call.reply["memory"] == checksum
                tally.check(same, "the file holds other memory", taken, call)


def snapshots_are_listed(history: History, tally: Tally) -> None:
    lists = [
        (it, {file["id"] for file in it.reply["snapshots"]}) for it in history.served("snapshots")
    ]
    for _, taken in history.granted("snapshot"):
        file, host = taken.reply["id"], taken.reply["host"]
        deletions = [
            it for it in history.by_subject[file] if it.verb == "delete_snapshot" and it.ok
        ]
        for listing, listed in lists:
            if deletions and deletions[0].done < listing.sent:
                back = file in listed and not history.disk_lost(host, taken.sent, listing.done)
                tally.check(not back, "a deleted snapshot is listed", deletions[0], listing)
            elif taken.done < listing.sent and not file_may_be_gone(history, taken, listing):
                told = file in listed or any(it["host"] == host for it in listing.reply["unlisted"])
                tally.check(told, "a list lacks a snapshot, and does not say so", taken, listing)


def stamps_differ(history: History, tally: Tally) -> None:
    bearers: dict[tuple[str, int], Call] = {}
    names: set[str] = set()
    for stop in history.stops:
        if made := history.guests.get(stop.guest):
            name = made.reply["name"]
            other = bearers.setdefault((name, stop.epoch), stop.granted)
            if name in names and not history.ledger_forgot(other.sent - RECOVERY_S, made.done):
                own = other.subject == stop.guest
                tally.check(own, "two guests of one name share a stamp", other, stop.granted)
            names.add(name)
