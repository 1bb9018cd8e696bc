"""Doctors a record in one way for each rule, to show that the rule can fail."""

import base64
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from math import inf
from typing import Any

from audit.drills.calm import BORN_PAUSED
from audit.history import DOUBT_HOLDER, MIGRATION_LISTS, History
from audit.lab import HOSTS
from audit.record import Ambush, Call, Copy, Event, Fault, Json, Rivalry, Run
from audit.rules import (
    RULES,
    absence,
    access,
    cordons,
    fleet,
    handoffs,
    holds,
    is_left_out,
    moves,
    order,
    placement,
    replies,
    vm_power,
    vms,
)
from audit.rules import events as log
from audit.rules.tally import Rule, apply

Forgery = Callable[[Event], Event | None]  # Returning None drops the event.
ABORTED = {"outcome": "aborted", "reason": "forged", "activated": False}


def edit(verb: str, when: Callable[[Call], object] = bool, **changes: Any) -> Forgery:
    """Changes keys in the replies to a verb. A change may be a function of the call."""

    def forge(event: Event) -> Event:
        if not (isinstance(event, Call) and event.verb == verb and event.ok and when(event)):
            return event
        new = {key: to(event) if callable(to) else to for key, to in changes.items()}
        return replace(event, reply=event.reply | new)

    return forge


def only_at_first() -> Callable[[Call], bool]:
    firsts: dict[str, float] = {}
    return lambda call: firsts.setdefault(call.request_id, call.sent) == call.sent


def doubted(look: Call) -> list[Json]:
    hold = {"holder": DOUBT_HOLDER, "kind": "pause", "request_id": None}
    return [hold | {"epoch": look.reply["epoch"]}]


def swap_refusal(code: str, status: int, reply: Json) -> Forgery:
    def forge(event: Event) -> Event:
        if isinstance(event, Call) and event.code == code:
            return replace(event, status=status, reply=reply)
        return event

    return forge


def swap_verb(verb: str, **changes: Any) -> Forgery:
    """Changes every call of a verb, whatever its answer was."""
    return lambda it: replace(it, **changes) if isinstance(it, Call) and it.verb == verb else it


def refuse(verb: str, code: str) -> Forgery:
    return swap_verb(verb, status=409, reply={"code": code})


def unanswered(verb: str) -> Forgery:
    lose = swap_verb(verb, status=0, reply={})
    return lambda it: lose(it) if isinstance(it, Call) and it.ok else it


def drop(verb: str) -> Forgery:
    return lambda it: None if isinstance(it, Call) and it.verb == verb else it


def edit_moves(told: str, **changes: Any) -> Forgery:
    """Changes each migration that landed so in every reply, so that no two replies differ."""

    def change(move: Json) -> Json:
        return move | changes if move.get("landed") == told else move

    def forge(event: Event) -> Event:
        if not (isinstance(event, Call) and event.ok):
            return event
        if event.verb in MIGRATION_LISTS:
            return replace(
                event, reply={"migrations": list(map(change, event.reply["migrations"]))}
            )
        return replace(event, reply=change(event.reply))

    return forge


def never_rescued(event: Event) -> Event | None:
    return drop("recover")(edit("look", rescued=None)(event) or event)


def only_the_process_died(event: Event) -> Event:
    return replace(event, destination_fault="kill_guest") if isinstance(event, Ambush) else event


def let_go_in_time(event: Event) -> Event:
    if not isinstance(event, Ambush):
        return event
    return replace(
        event, step="committed", source_fault="reimage", destination_fault="", ready_s=0.39
    )


def copies_arrive(event: Event) -> Event:
    return replace(event, first_seen=0) if isinstance(event, Copy) else event


def only_own_cordons(call: Call) -> list[Json]:
    return [
        host | {"cordons": [it for it in host["cordons"] if it["owner"] == "admin"]}
        for host in call.reply["hosts"]
    ]


def retired(call: Call) -> list[Json]:
    return [host | {"state": "retired"} for host in call.reply["hosts"]]


def much_longer(call: Call) -> list[float]:
    return [blackout + 1000 for blackout in call.reply["blackouts_ms"]]


def slow(event: Event) -> Event:
    return replace(event, took=event.took + 2.01) if isinstance(event, Call) else event


def longer_ttl(event: Event) -> Event:
    if isinstance(event, Call) and event.verb == "pause":
        return replace(event, body=event.body | {"ttl": "60s"})
    return event


def refuse_pauses(event: Event) -> Event:
    if isinstance(event, Call) and event.verb == "pause":
        return replace(event, status=503, reply={"code": "vcpu_unresponsive"})
    return event


def both_run(event: Event) -> Event:
    return replace(event, busy=[[1, 1], [2, 2]]) if isinstance(event, Rivalry) else event


def runs_on(event: Event) -> Event:
    return replace(event, last_ns=event.last_ns + 10**9) if isinstance(event, Run) else event


def only_guests_freeze(event: Event) -> Event | None:
    """No migration has an outcome, and all that ever fails is a process of no guest that moves."""
    if isinstance(event, Fault):
        hosts = [f"host-{index}" for index in range(HOSTS)]
        return Fault("freeze_guest", "host", hosts, 0, 0, inf, inf, [], ["other"], False, False)
    return no_faults_and_no_outcome(event)


def no_power_cut(event: Event) -> Event | None:
    return None if isinstance(event, Fault) and event.kind == "power_off" else event


def no_faults_and_no_outcome(event: Event) -> Event | None:
    return None if isinstance(event, Fault) else edit("migration", outcome=None)(event)


def all_are_forced(event: Event) -> Event:
    """So that the cordons which rightly stayed should have gone."""
    if isinstance(event, Call) and event.verb == "uncordon":
        return replace(event, body={"request_id": event.request_id, "force": True})
    return event


def copies_stay(event: Event) -> Event:
    return replace(event, last_seen=float("inf")) if isinstance(event, Copy) else event


def early_deletes(event: Event) -> Event:
    if isinstance(event, Call) and event.verb == "delete":
        return replace(event, sent=0, done=0)
    return event


def slow_early_deletes(event: Event) -> Event:
    """So slow that a migration may begin afterwards, which leaves only its commit to be caught."""
    if isinstance(event, Call) and event.verb == "delete":
        return replace(event, sent=0, done=fleet.LEDGER_PATIENCE_S)
    return event


def migration_of_nobody(event: Event) -> Event:
    if isinstance(event, Call) and event.verb == "migrate" and event.code == "not_found":
        begun = {"id": event.request_id, "guest_id": event.body["guest"]}
        return replace(event, status=200, reply=begun | {"drain": None, "outcome": None})
    return event


def final_pauses(count: int, length_s: float, after: int = 0) -> Forgery:
    """They follow each other closely, in a history that begins with so many other events."""
    other = {"kind": "pause", "holder": "job", "hold": 0, "epoch": 0, "age_s": 60}
    events: list[Json] = [{**other, "what": ("released", "held")[n % 2]} for n in range(after)]
    for epoch in range(1, count + 1):
        hold = {"kind": "migration", "holder": "m", "hold": epoch, "epoch": epoch}
        age_s = 10 - epoch * (length_s + 0.01)
        events.append({**hold, "what": "held", "age_s": age_s})
        events.append({**hold, "what": "released", "age_s": age_s - length_s})
    return edit("history", events=events)


def stray_hold(epoch: int, born_paused: bool) -> Forgery:
    def with_it(look: Call) -> list[Json]:
        return [*look.reply["holds"], {"kind": "pause", "epoch": epoch, "request_id": None}]

    return edit("look", lambda c: (c.reply["name"] == BORN_PAUSED) == born_paused, holds=with_it)


def says(*lines: str) -> Forgery:
    text = "".join(f"{line[0]}{int(line[1:]):08x}\n" for line in lines)
    return edit("console", output=base64.b64encode(text.encode()).decode())


def counts_the_time(call: Call) -> str:
    return base64.b64encode(f"W{int(call.sent * 1000) % 2**32:08x}\n".encode()).decode()


def asks(verb: str, **keys: object) -> Forgery:
    def forge(event: Event) -> Event:
        if isinstance(event, Call) and event.verb == verb:
            return replace(event, body=event.body | keys)
        return event

    return forge


def edit_events(told: str, **changes: object) -> Forgery:
    def changed(page: Call) -> list[Json]:
        return [it | changes if it["kind"] == told else it for it in page.reply["events"]]

    return edit("events", events=changed)


def tick(call: Call) -> int:
    return int(call.sent * 1e6)


def stepped(call: Call) -> list[int]:
    return [tick(call)] * len(call.reply["steps"])


def uncordoned(call: Call) -> list[Json]:
    return [host | {"cordoned": False} for host in call.reply["hosts"]]


FORGERIES: list[tuple[str, Rule, Forgery]] = [
    ("slow answers", holds.answered_in_time, slow),
    ("steps under a hold", holds.still_under_holds, edit("look", steps=stepped)),
    ("writes under a hold", holds.still_under_holds, edit("checksum", memory=tick)),
    ("an early lapse", holds.end_only_as_promised, longer_ttl),
    ("a refusal that holds", holds.none_left_behind, refuse_pauses),
    ("a sleeper woken", holds.sleepers_stay_asleep, edit("look", suspended_at=None)),
    ("a stale resume served", holds.stale_endings_refused, swap_refusal("stale_epoch", 200, {})),
    ("no verdict", moves.end_by_deadline, no_faults_and_no_outcome),
    ("no verdict beside a frozen guest", moves.end_by_deadline, only_guests_freeze),
    ("a fifth final pause", moves.final_pauses_are_few, final_pauses(5, 0.22)),
    ("a second long final pause", moves.final_pauses_are_few, final_pauses(2, 0.9)),
    ("final pauses in a full history", moves.final_pauses_are_few, final_pauses(5, 0.22, 55)),
    ("an abort that moved", moves.outcome_is_true, edit("migration", outcome="aborted")),
    ("an abort that arrived", moves.outcome_is_true, edit_moves("destination", **ABORTED)),
    ("two running copies", moves.one_copy_executes, both_run),
    ("a source that steps on", moves.copies_take_turns, runs_on),
    ("a second start", moves.one_copy_executes, edit("look", pid=tick)),
    ("a lost write", moves.checksums_agree, edit("checksum", memory="0")),
    ("a hold left behind", moves.stops_travel, edit("look", lambda c: c.reply["moves"], holds=[])),
    ("a first hold that nobody took", moves.stops_travel, stray_hold(1, born_paused=False)),
    ("a second hold at a paused birth", moves.stops_travel, stray_hold(2, born_paused=True)),
    (
        "a commit after a crash",
        moves.crashed_destination_aborts,
        edit("migration", lambda c: c.reply["outcome"], outcome="committed"),
    ),
    ("a count that falls", order.nothing_goes_back, edit("look", reboots=lambda c: -tick(c))),
    ("an epoch used twice", order.epochs_are_fresh, edit("pause", epoch=1)),
    ("a lost reboot", order.reboots_run_once, edit("look", reboots=0)),
    ("a repeated reboot", order.reboots_run_once, edit("look", reboots=tick)),
    ("a loss without cause", absence.lost_is_true, no_power_cut),
    ("life after deletion", fleet.deleted_stays_deleted, early_deletes),
    (
        "a deletion forgotten",
        fleet.deleted_stays_deleted,
        swap_refusal("not_found", 410, {"code": "lost"}),
    ),
    ("a deleted guest's migration", fleet.deleted_is_not_moved, migration_of_nobody),
    ("a move after deletion", fleet.deleted_is_not_moved, slow_early_deletes),
    ("a wrong snapshot", fleet.snapshots_restore, edit("snapshot", checksum="0")),
    ("a forgotten cordon", cordons.last_until_ended, edit("hosts", hosts=uncordoned)),
    ("a copy on a safe host", cordons.safe_stays_empty, copies_stay),
    ("a guest for a safe host", cordons.safe_stays_empty, copies_arrive),
    ("another's cordon ended", cordons.last_until_ended, edit("hosts", hosts=only_own_cordons)),
    ("a cordon that returns", cordons.stay_ended, all_are_forced),
    ("an arrival denied", handoffs.landed_is_true, edit_moves("destination", landed="source")),
    ("an arrival invented", handoffs.landed_is_true, edit_moves("source", landed="destination")),
    ("a loss invented", handoffs.landed_is_true, edit_moves("destination", landed="lost")),
    ("a short blackout", handoffs.blackout_is_true, edit("meter", blackouts_ms=much_longer)),
    ("a hidden overrun", handoffs.blackout_is_true, edit_moves("source", overran=False)),
    ("a last copy ended", handoffs.last_copy_is_kept, never_rescued),
    ("a copy saved for nothing", handoffs.last_copy_is_kept, only_the_process_died),
    ("a copy saved that could run", handoffs.last_copy_is_kept, let_go_in_time),
    ("a recovery without a jump", handoffs.recovery_is_true, edit("recover", epoch=9)),
    ("a living guest recovered", handoffs.recovery_is_true, no_power_cut),
    ("a loss that ends by itself", absence.lost_is_true, drop("recover")),
    (
        "a silent host's guest not found",
        absence.not_found_is_true,
        swap_refusal("unreachable", 404, {"code": "not_found"}),
    ),
    ("a snapshot not found", absence.not_found_is_true, refuse("restore", "not_found")),
    ("a pause too late", absence.too_late_is_true, refuse("pause", "too_late")),
    ("a snapshot too late", absence.too_late_is_true, drop("delete_snapshot")),
    ("an unanswered snapshot too late", absence.too_late_is_true, unanswered("snapshot")),
    (
        "a revoked token accepted",
        access.revocations_hold,
        swap_refusal("unauthorized", 200, {"state": "lost"}),
    ),
    ("a good token refused", access.revocations_hold, drop("revoke")),
    ("an unlisted token", access.tokens_are_listed, edit("tokens", tokens=[])),
    ("a healthy host retired", access.retirements_are_true, swap_verb("retire", status=200)),
    ("a host retired by nobody", access.retirements_are_true, edit("hosts", hosts=retired)),
    ("a late wake", holds.late_commands_expire, edit("look", suspended_at=None)),
    ("a stamp on two guests", fleet.stamps_differ, edit("pause", epoch=1)),
    ("a list that hides a gap", fleet.snapshots_are_listed, edit("snapshots", unlisted=[])),
    ("a repeat that acts", replies.repeats_agree, edit("reboot", epoch=tick)),
    (
        "a durable stop that is so no more",
        replies.durable_is_not_taken_back,
        edit("pause", durable=only_at_first()),
    ),
    ("a needless doubt", handoffs.doubt_has_a_cause, edit("look", holds=doubted)),
    ("a second guest", replies.repeats_agree, edit("create", id=lambda c: str(tick(c)))),
    ("a wrong state", replies.state_is_derived, edit("look", state="running")),
    ("a bare refusal", replies.have_their_shape, swap_refusal("not_here", 404, {})),
    ("a stale disk", vms.counts_go_on, says("W2", "B1")),
    ("a VM's step repeated", vms.counts_go_on, says("W2", "W2")),
    ("a disk that differs from memory", vms.counts_go_on, says("E2")),
    ("a boot unasked", vm_power.boots_have_a_cause, says("B0", "B0")),
    ("writes of a VM that is off", vm_power.boots_have_a_cause, says("W1", "B3")),
    ("a VM that runs on", vm_power.silent_under_holds, edit("console", output=counts_the_time)),
    ("an avoided host used", placement.limits_are_kept, asks("drain", avoid=["host-3"])),
    ("a pinned guest moved", placement.limits_are_kept, asks("create", pinned=True)),
    (
        "a commit logged as an abort",
        log.are_true,
        edit_events("migration_committed", kind="migration_aborted"),
    ),
    ("another actor", log.are_true, edit_events("guest_created", actor="forged")),
]


def detections(events: list[Event]) -> Iterator[tuple[str, bool]]:
    history = History(events)
    exercised = [it for it in FORGERIES if not is_left_out(it[1], history)]
    return detect(events, exercised, [it for it in RULES.values() if not is_left_out(it, history)])


def detect(
    events: list[Event], forgeries: list[tuple[str, Rule, Forgery]], rules: Iterable[Rule]
) -> Iterator[tuple[str, bool]]:
    """Each forgery, and whether its rule finds more breaches than in the true record."""
    truth = History(events)
    for name, rule, forge in forgeries:
        forged = History([new for event in events if (new := forge(event))])
        yield name, len(apply(rule, forged).breaches) > len(apply(rule, truth).breaches)
    for rule in set(rules) - {rule for _, rule, _ in forgeries}:
        yield f"nothing forges {rule.__name__}", False
