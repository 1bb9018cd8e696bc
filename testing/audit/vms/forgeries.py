"""Doctors the record of a storm of VMs, to show that each of its own rules can fail."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from audit import forgeries
from audit.forgeries import Forgery, edit
from audit.record import Call, Copy, Event, Fault, Owners, Rest
from audit.rules.tally import Rule
from audit.vms import rules


def change(kind: type, **changes: Any) -> Forgery:
    return lambda event: replace(event, **changes) if isinstance(event, kind) else event


def drop(kind: type) -> Forgery:
    return lambda event: None if isinstance(event, kind) else event


def is_rebooted(ask: Call) -> bool:
    return bool(ask.reply["boots"] > 1)


def swap_owners(event: Event) -> Event:
    if isinstance(event, Owners):
        return replace(event, guests=event.domains, domains=event.guests)
    return event


def answer_all(event: Event) -> Event:
    if isinstance(event, Call) and event.verb == "ask":
        return replace(event, status=200)
    return event


FORGERIES: list[tuple[str, Rule, Forgery]] = [
    ("a corrupt block", rules.no_write_is_lost, edit("ask", is_rebooted, errors=10**6)),
    ("memory that goes back", rules.no_write_is_lost, edit("ask", writes=lambda it: -it.sent)),
    ("a stale disk", rules.no_write_is_lost, edit("ask", is_rebooted, flushed=0)),
    (
        "a move that lost a write",
        rules.memory_is_never_found_to_differ,
        edit("migration", comparison="differed"),
    ),
    ("a boot unasked", rules.boot_is_kept, edit("ask", boots=lambda it: int(it.sent))),
    ("a VM that answers under a hold", rules.stops_last, answer_all),
    ("a stop that is undone", rules.stops_last, edit("look", state="running")),
    ("a stop unasked", rules.stops_are_asked_for, drop(Rest)),
    ("two owners", rules.has_one_owner, change(Owners, guests=["id"], domains=["host-0"])),
    ("no owner", rules.has_one_owner, change(Owners, guests=[], domains=[])),
    ("the other owner", rules.has_one_owner, swap_owners),
    ("a VM under a patch", rules.patched_hosts_are_empty, change(Copy, last_seen=math.inf)),
    ("a loss without a death", rules.lost_has_a_cause, drop(Fault)),
]


def detections(events: list[Event]) -> Iterator[tuple[str, bool]]:
    return forgeries.detect(events, FORGERIES, rules.OWN.values())
