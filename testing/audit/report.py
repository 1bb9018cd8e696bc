"""Judges a record, and prints a line for each promise."""

from collections import Counter, defaultdict

from audit.forgeries import detections
from audit.history import History
from audit.record import Ambush, Call, Event
from audit.rules import RULES, is_left_out
from audit.rules.handoffs import fate
from audit.rules.tally import Tally, apply
from audit.vms.forgeries import detections as vm_detections
from audit.vms.rules import RULES as VM_RULES

SHOWN_BREACHES = 2
SHOWN_CHARACTERS = 1200


def report(events: list[Event]) -> bool:
    history = History(events)
    summarise(history)
    if any(call.verb == "ask" for call in history.calls):
        rules, forgeries = VM_RULES, vm_detections(events)
    else:
        rules = {name: rule for name, rule in RULES.items() if not is_left_out(rule, history)}
        forgeries = detections(before_the_storm(history, events))
    tallies: dict[str, Tally] = defaultdict(Tally)
    for promise, rule in rules.items():
        tallies[promise] = apply(rule, history)
    for expected in history.expectations:
        breach = f"expected at {expected.at:.3f}: {expected.what}"
        tallies[f"drill: {expected.promise}"].check(expected.met, breach, expected.seen)
    for forgery, caught in forgeries:
        tallies["doctored records are caught"].check(caught, f"not caught: {forgery}")
    for promise, tally in tallies.items():
        print_tally(promise, tally)
    passed = sum(tally.passed for tally in tallies.values())
    print(f"{passed} passed, {len(tallies) - passed} failed")
    return passed == len(tallies)


def before_the_storm(history: History, events: list[Event]) -> list[Event]:
    """The drills' calls, which exercise every rule and are few enough to judge many times."""
    storm = (call.sent for call in history.calls if call.request_id.startswith("first-"))
    began = next(storm, float("inf"))
    return [event for event in events if begins(event) < began]


def begins(event: Event) -> float:
    if isinstance(event, Ambush):
        return event.began
    return event.sent if isinstance(event, Call) else 0


def summarise(history: History) -> None:
    answers = Counter(c.code or ("served" if c.ok else "no answer") for c in history.calls)
    outcomes = Counter(
        seen[-1].fields["outcome"] or "unseen" for seen in history.migrations.values()
    )
    faults = Counter(f"{fault.role} {fault.kind}" for fault in history.faults)
    fates = Counter(fate(history, ambush) for ambush in history.ambushes)
    counted = {"calls": answers, "migrations": outcomes, "faults": faults, "ambushes": fates}
    counted["takeovers and returns"] = Counter(
        f"{call.verb} {call.code or 'served'}"
        for call in history.calls
        if call.verb in ("import", "export") and not call.unknown
    )
    for what, counts in counted.items():
        if not counts:
            continue
        parts = ", ".join(f"{count} {name}" for name, count in counts.most_common())
        print(f"{counts.total()} {what}: {parts}")
    print(f"\n{'':4} {'evidence':>8}  promise")


def print_tally(promise: str, tally: Tally) -> None:
    print(f"{'ok' if tally.passed else 'FAIL':4} {tally.evidence:8}  {promise}")
    if not tally.evidence:
        print("    never exercised")
    for breach, excerpt in tally.breaches[:SHOWN_BREACHES]:
        print(f"    {breach} (one of {len(tally.breaches)})")
        for event in excerpt:
            print(f"      {str(event)[:SHOWN_CHARACTERS]}")
