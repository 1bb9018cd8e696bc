"""A record, indexed for the rules. It holds what the calls imply, and judges nothing."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from audit.record import Call, Copy, Event, Expectation, Fault, Json, Rivalry

# docs/lab.md: a deadline waits while the control plane is disturbed, and for this long afterwards.
RECOVERY_S = 5.0
MIGRATION_LISTS = ("drain_migrations", "guest_migrations")

Command = list[Call]  # The deliveries under one request id, in the order of sending.


@dataclass
class Stop:
    """An acknowledged hold or suspension, certainly in force from `granted.done` to `until`."""

    guest: str
    epoch: int
    granted: Call
    lapses_from: float  # The earliest time at which its time to live can be over.
    lapses_by: float  # The latest, unless a seal or a freeze stopped its timer.
    endings: list[Call]

    @property
    def until(self) -> float:
        return min([self.lapses_from, *(ending.sent for ending in self.endings)])


@dataclass
class Sighting:
    """A migration as one reply showed it."""

    call: Call
    fields: Json


def seconds(duration: str) -> float:
    if duration == "forever":
        return math.inf
    return float(duration[:-2]) / 1000 if duration.endswith("ms") else float(duration[:-1])


def has_hold(look: Call, kind: str) -> bool:
    return any(hold["kind"] == kind for hold in look.reply["holds"])


def within(calls: list[Call], start: float, end: float) -> Iterator[Call]:
    """The calls that lie wholly between two times. They must be in the order of sending."""
    for index in range(bisect_left(calls, start, key=lambda call: call.sent), len(calls)):
        if calls[index].sent > end:
            return
        if calls[index].done <= end:
            yield calls[index]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.calls = sorted((e for e in events if isinstance(e, Call)), key=lambda call: call.sent)
        self.faults = [e for e in events if isinstance(e, Fault)]
        self.copies = [e for e in events if isinstance(e, Copy)]
        self.rivalries = [e for e in events if isinstance(e, Rivalry)]
        self.expectations = [e for e in events if isinstance(e, Expectation)]
        self.by_subject: dict[str, list[Call]] = defaultdict(list)
        self.commands: dict[str, Command] = defaultdict(list)
        # The successful looks at each guest that was not reported lost in them.
        self.looks: dict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            self.by_subject[call.subject].append(call)
            if call.request_id:
                self.commands[call.request_id].append(call)
            if call.verb == "look" and call.ok and call.reply["state"] != "lost":
                self.looks[call.subject].append(call)

    def served(self, *verbs: str) -> Iterator[Call]:
        return (call for call in self.calls if call.verb in verbs and call.ok)

    def granted(self, *verbs: str) -> Iterator[tuple[Command, Call]]:
        """Each command that succeeded, with the first delivery that said so."""
        for command in self.commands.values():
            if command[0].verb in verbs and (served := [call for call in command if call.ok]):
                yield command, min(served, key=lambda call: call.done)

    def faults_during(self, start: float, end: float, roles: Iterable[str] = ()) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if fault.began <= end and start <= fault.ended and (not roles or fault.role in roles)
        ]

    def ledger_forgot(self, start: float, end: float) -> bool:
        return any(fault.ledger_forgot for fault in self.faults_during(start, end))

    def disk_lost(self, node: str, start: float, end: float) -> bool:
        faults = self.faults_during(start, end)
        return any(node in fault.nodes and fault.kind.endswith("_disk") for fault in faults)

    def hosts_of(self, guest: str) -> set[str]:
        """Every host on which a reply or /proc showed the guest."""
        shown = [*self.looks.get(guest, []), *filter(None, [self.guests.get(guest)])]
        copies = {copy.host for copy in self.copies if copy.guest == guest}
        return copies | {call.reply["host"] for call in shown}

    def struck(self, hosts: set[str], start: float, end: float) -> bool:
        return any(hosts & set(fault.nodes) for fault in self.faults_during(start, end))

    @cached_property
    def guests(self) -> dict[str, Call]:
        return {made.reply["id"]: made for _, made in self.granted("create", "restore")}

    @cached_property
    def naming(self) -> dict[tuple[str, str, object], list[Call]]:
        """Resumes, wakes and renewals, by guest, verb and the epoch or request id they name."""
        found = defaultdict(list)
        for call in self.calls:
            if call.verb in ("resume", "wake", "renew") and call.code != "forbidden":
                named = call.body.get("epoch", call.body.get("pause_request_id"))
                found[call.subject, call.verb, named].append(call)
        return found

    @cached_property
    def stops(self) -> list[Stop]:
        return [
            self._stop(command, granted) for command, granted in self.granted("pause", "suspend")
        ]

    def _stop(self, command: Command, granted: Call) -> Stop:
        guest, epoch = granted.subject, granted.reply["epoch"]
        if granted.verb == "suspend":
            return Stop(
                guest, epoch, granted, math.inf, math.inf, self.naming[guest, "wake", epoch]
            )
        ttl = seconds(granted.body["ttl"])
        lapses_from, lapses_by = command[0].sent + ttl, granted.done + ttl
        # The clients renew a hold only with the time to live that it began with.
        for renewal in self.naming[guest, "renew", epoch]:
            if renewal.ok:
                lapses_from = max(lapses_from, self.commands[renewal.request_id][0].sent + ttl)
            lapses_by = max(lapses_by, math.inf if renewal.unknown else renewal.done + ttl)
        endings = (
            self.naming[guest, "resume", epoch] + self.naming[guest, "resume", granted.request_id]
        )
        return Stop(guest, epoch, granted, lapses_from, lapses_by, endings)

    def under(self, stop: Stop, *verbs: str) -> list[Call]:
        """The successful calls that the guest must have served while the stop was in force."""
        return [
            call
            for call in within(self.by_subject[stop.guest], stop.granted.done, stop.until)
            if call.verb in verbs and call.ok and call.reply.get("state") != "lost"
            # A repeat's answer dates from its first delivery.
            if not call.request_id or self.commands[call.request_id][0].sent >= stop.granted.done
        ]

    @cached_property
    def migrations(self) -> dict[str, list[Sighting]]:
        found = defaultdict(list)
        for call in self.served("migrate", "migration", "cancel", *MIGRATION_LISTS):
            for fields in call.reply.get("migrations", [call.reply]):
                found[fields["id"]].append(Sighting(call, fields))
        return found
