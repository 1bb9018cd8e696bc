"""The rules for when a real VM may boot and run, by what it says on its console."""

from itertools import pairwise

from audit.history import History
from audit.rules.tally import Tally
from audit.rules.vms import lines_in


def boots_have_a_cause(history: History, tally: Tally) -> None:
    for call in history.served("console"):
        orders = {
            order.request_id
            for order in history.by_subject[call.subject]
            if order.verb in ("start", "reboot") and order.sent < call.done
        }
        lines = lines_in(call.reply)
        boots = sum(line.letter == "B" for line in lines)
        tally.check(boots <= 1 + len(orders), "nobody asked for a boot", call)
        for last, boot in pairwise(lines):
            # It may have been stopped between a write and its line.
            has_run_unseen = boot.letter == "B" and boot.count > last.count + 1
            tally.forbid(has_run_unseen, "its disk was written while it was off", call)


def silent_under_holds(history: History, tally: Tally) -> None:
    for stop in history.stops:
        for earlier, later in pairwise(history.under(stop, "console")):
            is_silent = lines_in(earlier.reply)[-1:] == lines_in(later.reply)[-1:]
            tally.check(is_silent, "it has counted on", stop.granted, later)
