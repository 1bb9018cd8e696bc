#!/usr/bin/env python3
"""Draws what `lab run --timeline FILE` saved, and says where each source's time went.

    testing/bench/timeline.py FILE

A row is a source. # is one copy, = is several, . is an idle link, and p is a patch.
"""

import argparse
import json
import statistics
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Span = tuple[float, float]


@dataclass
class Source:
    """Times are in seconds from the drain's request."""

    name: str
    turn: float
    recorded: float
    copies: list[Span]
    patch: Span | None
    end: float
    sent_mb: float
    destinations: int

    def parts(self) -> dict[str, float]:
        """The parts of its turn, in order."""
        first, last = self.copies[0][0], max(stop for _, stop in self.copies)
        busy, reached = 0.0, first
        for start, stop in self.copies:
            busy += max(0.0, stop - max(start, reached))
            reached = max(reached, stop)
        patch = self.patch or (self.end, self.end)
        return {
            "plan": self.recorded - self.turn,
            "prepare": first - self.recorded,
            "copy": busy,
            "gaps": last - first - busy,
            "rest": patch[0] - last,
            "patch": patch[1] - patch[0],
        }

    def mark(self, time: float) -> str:
        if self.patch and self.patch[0] <= time < self.patch[1]:
            return "p"
        copies = sum(start <= time < stop for start, stop in self.copies)
        return ".#="[min(copies, 2)] if self.turn <= time < self.end else " "


def sources(run: dict[str, Any]) -> list[Source]:
    """A host that sent guests only to make room for others is left out of a rollout."""
    began, turns = run["began_at"], {turn["name"]: turn for turn in run["turns"]}
    found = []
    for name, spans in run["copies"].items():
        turn = turns.get(name)
        if turns and not (turn and turn["ended_at"] and turn["patching_at"]):
            continue
        start = turn["emptying_at"] if turn else began
        moves = [
            move
            for move in run["migrations"]
            if move["from"] == name
            and start <= move["since"] <= (turn["ended_at"] if turn else float("inf"))
        ]
        copies = sorted((a - began, b - began) for a, b in spans if a >= start)
        patch = turn and (turn["patching_at"] - began, turn["ended_at"] - began)
        if patch:
            copies = [copy for copy in copies if copy[0] < patch[0]]
        if moves and copies:
            found.append(
                Source(
                    name,
                    turn=start - began,
                    recorded=min(move["since"] for move in moves) - began,
                    copies=copies,
                    patch=patch,
                    end=patch[1] if patch else max(stop for _, stop in copies),
                    sent_mb=sum(move["sent_bytes"] for move in moves) / 1e6,
                    destinations=len({move["to"] for move in moves}),
                )
            )
    return sorted(found, key=lambda source: source.turn)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("file", type=Path)
    parser.add_argument("--width", type=int, default=80)
    options = parser.parse_args()
    run = json.loads(options.file.read_text())
    rows = sources(run)
    if not rows:
        raise SystemExit("no host sent a guest")
    length, width = max(row.end for row in rows), options.width
    names = "".join(f"{part:>8}" for part in rows[0].parts())
    print(f"{f'0 to {length:.2f} s':>{width + 10}}{names}      MB  to")
    for row in rows:
        bar = "".join(row.mark((at + 0.5) * length / width) for at in range(width))
        parts = "".join(f"{part:8.3f}" for part in row.parts().values())
        print(f"{row.name:10}{bar}{parts}{row.sent_mb:8.1f}{row.destinations:4}")
    columns = zip(*(row.parts().values() for row in rows), strict=True)
    means = "".join(f"{statistics.mean(column):8.3f}" for column in columns)
    print(f"{'mean':{width + 10}}{means}")
    print(f"drain_s {run['drain_s']}, floor_s {run['floor_s']}")


if __name__ == "__main__":
    main()
