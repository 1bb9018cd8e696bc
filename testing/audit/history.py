"""A record, indexed for the rules. It holds what the calls imply, and judges nothing."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

from audit.faults import DISK_LOSSES
from audit.record import (
    Ambush,
    Call,
    Copy,
    Event,
    Expectation,
    Fault,
    Json,
    Owners,
    Rest,
    Rivalry,
    Run,
)

# As in a scenario, a deadline waits while the control plane is disturbed, and this long afterwards.
RECOVERY_S = 5.0
# What a recovery adds to the epoch.
EPOCH_JUMP = 2**32
DOUBT_HOLDER = "a recovery that cannot tell"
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


def is_doubt(hold: Json) -> bool:
    """Whether a recovery took this hold, since it could not tell if the guest was stopped."""
    holder: str = hold.get("holder", "")
    return hold["request_id"] is None and holder.startswith(DOUBT_HOLDER)


def has_hold(look: Call, kind: str) -> bool:
    return any(hold["kind"] == kind for hold in look.reply["holds"])


def within(calls: list[Call], start: float, end: float) -> Iterator[Call]:
    """The calls that lie wholly between two times. They must be in the order of sending."""
    for index in range(bisect_left(calls, start, key=lambda call: call.sent), len(calls)):
        if calls[index].sent > end:
            return
        if calls[index].done <= end:
            yield calls[index]


def without_second_lives(calls: list[Call]) -> list[Call]:
    """Drops the calls on a guest from the loss on, if it was seen to run past its saved copy.

    Its recovery rightly loses commands and writes. Every other recovery must lose nothing.
    """
    saved: dict[str, dict[int, float]] = defaultdict(dict)
    for call in calls:
        if rescued := call.reply.get("rescued"):
            # The repeat of a create or a restore shows a guest that is not its subject.
            guest = call.reply.get("id", call.subject)
            saved[guest].setdefault(int(rescued.rpartition(".")[2]), call.sent)
    rolled_back: dict[str, float] = {}
    for call in calls:
        for epoch, told in saved.get(call.subject, {}).items():
            if call.ok and 0 < (call.reply.get("epoch") or 0) - epoch < EPOCH_JUMP // 2:
                rolled_back.setdefault(call.subject, told)
    return [
        call
        for call in calls
        if call.done < rolled_back.get(call.subject, math.inf)
        or call.verb in ("recover", "delete")
        or call.reply.get("rescued")
    ]


class History:
    def __init__(self, events: list[Event]) -> None:
        calls = sorted((e for e in events if isinstance(e, Call)), key=lambda call: call.sent)
        self.calls = without_second_lives(calls)
        self.ambushes = [e for e in events if isinstance(e, Ambush)]
        self.faults = [e for e in events if isinstance(e, Fault)]
        self.copies = [e for e in events if isinstance(e, Copy)]
        self.rivalries = [e for e in events if isinstance(e, Rivalry)]
        self.runs = [e for e in events if isinstance(e, Run)]
        self.rests = [e for e in events if isinstance(e, Rest)]
        self.owners = [e for e in events if isinstance(e, Owners)]
        self.expectations = [e for e in events if isinstance(e, Expectation)]
        self._firsts: dict[tuple[str, str, bool], float] = {}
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

    def first_sent(self, subject: str, verb: str, served: bool = False) -> float:
        key = subject, verb, served
        if key not in self._firsts:
            calls = (c for c in self.by_subject[subject] if c.verb == verb and (c.ok or not served))
            self._firsts[key] = next((call.sent for call in calls), math.inf)
        return self._firsts[key]

    def name_of(self, call: Call) -> str:
        """The name of the token that it bore."""
        return str(self.tokens[call.bearer]["name"]) if call.bearer else "admin"

    def began(self, seen: Sighting) -> float:
        """A time before the migration began."""
        first = self.migrations[seen.fields["id"]][0]
        if first.call.verb == "migrate":
            return self.commands.get(first.call.request_id, [first.call])[0].sent
        return self.drains_ordered.get(first.fields["drain"], 0)

    def was_killed(self, guest: str, start: float, end: float) -> bool:
        return any(guest in fault.killed_guests for fault in self.faults_during(start, end))

    def was_restarted(self, guest: str, start: float, end: float) -> bool:
        """Whether it was killed between those times, and its owner has asked for restarts."""
        made = self.guests.get(guest)
        is_asked = made is not None and made.body.get("restart") == "on-failure"
        return is_asked and self.was_killed(guest, start, end)

    def was_recovered(self, guest: str, start: float, end: float) -> bool:
        """Whether a recovery from its saved copy may have acted between those times."""
        calls = (call for call in self.by_subject[guest] if call.verb == "recover")
        acted = (call for call in calls if call.ok or not call.final)
        return any(call.sent <= end and call.may_act_after(start) for call in acted)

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
        return any(node in fault.nodes and fault.kind in DISK_LOSSES for fault in faults)

    def last_hosts_of(self, guest: str, time: float) -> set[str]:
        """The hosts on which it was last seen before then, or in the few seconds before that."""
        looks = [*self.looks.get(guest, []), *filter(None, [self.guests.get(guest)])]
        seen = [(look.sent, look.reply["host"]) for look in looks]
        seen += [(copy.last_seen, copy.host) for copy in self.copies if copy.guest == guest]
        last = max((at for at, _ in seen if at <= time), default=0)
        return {host for at, host in seen if at >= last - RECOVERY_S}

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
    def hosts(self) -> set[str]:
        return {name for fault in self.faults if fault.role == "host" for name in fault.nodes}

    @cached_property
    def tokens(self) -> dict[str, Json]:
        return {call.reply["token"]: call.reply for call in self.served("new_token")}

    @cached_property
    def drains_ordered(self) -> dict[str, float]:
        return {call.reply["id"]: command[0].sent for command, call in self.granted("drain")}

    @cached_property
    def recovered(self) -> set[str]:
        saved = {call.subject for call in self.calls if call.reply.get("rescued")}
        return (
            saved
            | {call.subject for call in self.served("recover")}
            | {guest for guest, *_ in self.recovered_unasked}
        )

    @cached_property
    def recovered_unasked(self) -> set[tuple[str, float, float]]:
        """Saved by a host that had pledged at the deadline, when only the other process died.

        Each guest comes with the start of its move, and the time at which that was seen landed.
        """
        return {
            (move["guest_id"], self.began(seen), seen.call.done)
            for looks in self.migrations.values()
            for seen in [it for it in looks if it.fields["landed"] == "saved"][:1]
            for move in [seen.fields]
            if move["elapsed_s"] >= min(0.9 * move["deadline_s"], move["deadline_s"] - 0.1)
            for fault in self.faults_during(self.began(seen), seen.call.done)
            if fault.kind == "kill_guest" and move["guest_id"] in fault.killed_guests
        }

    @cached_property
    def arrivals(self) -> dict[str, Call]:
        """The migrations after whose final pause a guest's history shows it arriving."""
        return {move: call for move, arrived, call in self._final_pauses if arrived}

    @cached_property
    def stays(self) -> dict[str, Call]:
        """Those that had landed when a history ended their final pauses without an arrival."""
        return {
            move: call
            for move, arrived, call in self._final_pauses
            if not arrived
            if any(it.fields["landed"] and it.call.done < call.sent for it in self.migrations[move])
        }

    @cached_property
    def _final_pauses(self) -> list[tuple[str, bool, Call]]:
        found: list[tuple[str, bool, Call]] = []
        for call in self.served("history"):
            # An arrival names no migration, but the final pause before it does.
            arrived: dict[str, bool] = {}
            move = ""
            for event in call.reply["events"]:
                if event["what"] == "held" and event["kind"] == "migration":
                    move = event["holder"]
                    arrived[move] = False
                elif event["what"] == "arrived" and call.subject not in self.recovered:
                    arrived[move] = True
            found += [(move, did, call) for move, did in arrived.items() if move in self.migrations]
        return found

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
