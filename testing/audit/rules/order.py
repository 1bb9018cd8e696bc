"""Rules that hold a guest's counters against real time."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable

from audit.history import History, has_hold, within
from audit.record import Call
from audit.rules.tally import Tally

# A restart sets the count of reboots to a multiple of this.
REBOOTS_JUMP = 10**9

Reading = Callable[[Call], int]
COUNTERS: dict[str, Reading] = {
    "epoch": lambda call: call.reply["epoch"],
    "reboots": lambda call: call.reply["reboots"],
    "moves": lambda call: call.reply["moves"],
    "the sum of steps": lambda call: sum(call.reply["steps"]),
    "the first vCPU's steps": lambda call: call.reply["steps"][0],
}


class HighWater:
    """Finds the call that had shown the highest reading by a given time."""

    def __init__(self, calls: list[Call], reading: Reading) -> None:
        calls = sorted(calls, key=lambda call: call.done)
        self._times = [call.done for call in calls]
        self._highest = calls[:1]
        for call in calls[1:]:
            self._highest.append(max(self._highest[-1], call, key=reading))

    def by(self, time: float) -> Call | None:
        count = bisect_right(self._times, time)
        return self._highest[count - 1] if count else None


def epoch_marks(history: History, guest: str) -> HighWater:
    commands = [c for c in history.by_subject[guest] if c.ok and c.verb != "look"]
    stamped = [call for call in commands if "epoch" in call.reply] + history.looks.get(guest, [])
    return HighWater(stamped, COUNTERS["epoch"])


def nothing_goes_back(history: History, tally: Tally) -> None:
    for guest, looks in history.looks.items():
        for name, reading in COUNTERS.items():
            marks = epoch_marks(history, guest) if name == "epoch" else HighWater(looks, reading)
            for look in looks:
                if earlier := marks.by(look.sent):
                    tally.check(reading(look) >= reading(earlier), f"{name} fell", earlier, look)


def epochs_are_fresh(history: History, tally: Tally) -> None:
    changes: dict[str, list[tuple[float, Call]]] = defaultdict(list)
    for command, granted in history.granted("pause", "suspend", "snapshot", "reboot"):
        changes[granted.subject].append((command[0].sent, granted))
    for call in history.served("checksum"):
        changes[call.subject].append((call.sent, call))
    for guest, calls in changes.items():
        marks = epoch_marks(history, guest)
        takers: dict[int, Call] = {}
        for first_sent, call in calls:
            other = takers.setdefault(call.reply["epoch"], call)
            shared = other.verb == call.verb == "reboot"
            tally.check(other is call or shared, "two changes have one epoch", other, call)
            if call.verb != "reboot" and (earlier := marks.by(first_sent)):
                fresh = call.reply["epoch"] > earlier.reply["epoch"]
                tally.check(fresh, "a later change has an older epoch", earlier, call)


def reboots_run_once(history: History, tally: Tally) -> None:
    reboots = COUNTERS["reboots"]
    by_guest = defaultdict(list)
    for command, granted in history.granted("reboot"):
        by_guest[granted.subject].append((command[0].sent, granted))
    for guest, acknowledged in by_guest.items():
        looks = history.looks[guest]
        marks = HighWater(looks, reboots)
        settled = [look for look in looks if not has_hold(look, "reboot")]
        for first_sent, granted in acknowledged:
            before = marks.by(first_sent)
            after = next(within(settled, granted.done, float("inf")), None)
            if before and after:
                tally.check(reboots(after) > reboots(before), "it was lost", before, granted, after)
        if not settled:
            continue
        last = settled[-1]
        stamps = {call.reply["epoch"] for _, call in acknowledged if call.done < last.sent}
        tally.check(reboots(last) >= len(stamps), f"{len(stamps)} resets were due", last)
        has_jumped = history.was_restarted(guest, 0, last.done)
        has_jumped = has_jumped or history.was_recovered(guest, 0, last.done)
        if "reboot_every" not in history.guests[guest].body:
            asked = {call.request_id for call in history.by_subject[guest] if call.verb == "reboot"}
            unanswered = len(asked) - len(acknowledged)
            most = len({call.reply["epoch"] for _, call in acknowledged}) + unanswered
            count = reboots(last) % REBOOTS_JUMP if has_jumped else reboots(last)
            tally.check(count <= most, f"only {most} resets were asked for", last)
