"""The rule for real VMs, by what `drills/counter.s` says on its console."""

import base64
import re
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from audit.history import History
from audit.record import Json
from audit.rules.tally import Tally


@dataclass(frozen=True)
class Line:
    letter: str
    count: int


def lines_in(console: Json) -> list[Line]:
    text = base64.b64decode(console["output"]).decode(errors="replace")
    return [Line(it[1], int(it[2], 16)) for it in re.finditer(r"([BWE])([0-9a-f]{8})\n", text)]


def were_run(history: History) -> bool:
    return any(made.body.get("machine") == "qemu" for made in history.guests.values())


def counts_go_on(history: History, tally: Tally) -> None:
    """One client reads each console, and always all that is kept of it."""
    written: dict[str, int] = defaultdict(int)
    for call in history.served("console"):
        lines = lines_in(call.reply)
        tally.forbid(any(it.letter == "E" for it in lines), "its disk and memory differ", call)
        for earlier, line in pairwise(lines):
            if line.letter == "B":
                tally.check(line.count >= earlier.count, "a stale disk has booted", call)
            else:
                tally.check(line.count == earlier.count + 1, "a step is lost or repeated", call)
        if lines:
            tally.forbid(lines[-1].count < written[call.subject], "its count went back", call)
            written[call.subject] = lines[-1].count
