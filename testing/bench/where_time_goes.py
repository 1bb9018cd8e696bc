#!/usr/bin/env python3
"""Says where a drain's time went, in Markdown tables: its phases, its tail, and its machines.

    testing/bench/where_time_goes.py TIMELINE [MACHINE.usage ...]

TIMELINE is from `lab run --timeline`, and the others are from `usage.py`.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from timeline import Source, sources
from usage import CPU_STATES

Run = dict[str, Any]
COMPUTING = ("user", "nice", "system", "irq", "softirq")


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * share) - 1]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        cells = (
            f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row
        )
        print(f"| {' | '.join(cells)} |")
    print()


def first_and_last_commits(run: Run) -> dict[str, tuple[float, float]]:
    commits = defaultdict(list)
    for move in run["migrations"]:
        if move["outcome"] == "committed":
            commits[move["from"]].append(
                move["since"] + move["elapsed_s"] - run["began_at"]
            )
    return {host: (min(times), max(times)) for host, times in commits.items()}


def show_phases(hosts: list[Source], commits: dict[str, tuple[float, float]]) -> None:
    phases = {
        "Its first move is recorded": [host.recorded for host in hosts],
        "Its first page is sent": [host.copies[0][0] for host in hosts],
        "Its first move commits": [first for first, _ in commits.values()],
        "Its last move commits": [last for _, last in commits.values()],
    }
    rows = (
        [name, *(rank(times, it) for it in (0.5, 0.9, 1))]
        for name, times in phases.items()
    )
    table(["Seconds until", "Half the sources", "90%", "The last"], rows)


def show_groups(run: Run, groups: dict[str, list[Source]]) -> None:
    aborts = Counter(
        move["from"] for move in run["migrations"] if move["outcome"] == "aborted"
    )

    def means(hosts: list[Source]) -> list[float]:
        figures = (
            [
                *(host.parts()[it] for it in ("plan", "prepare", "copy", "gaps")),
                host.sent_mb,
                aborts[host.name],
            ]
            for host in hosts
        )
        return [statistics.fmean(column) for column in zip(*figures, strict=True)]

    head = [
        "A source's mean",
        "Awaits a plan, s",
        "Awaits its destination, s",
        "Copies, s",
        "Between copies, s",
        "Sends, MB",
        "Aborts",
    ]
    table(head, ([name, *means(hosts)] for name, hosts in groups.items() if hosts))


@dataclass
class Machine:
    name: str
    roles: dict[str, str]
    samples: list[dict[str, float]]

    @staticmethod
    def read(path: Path) -> "Machine":
        # The last line may be half written.
        roles, *samples = map(json.loads, path.read_text().split("\n")[:-1])
        return Machine(path.stem, roles, samples)

    def within(self, start: float, end: float) -> list[dict[str, float]]:
        return [sample for sample in self.samples if start <= sample["at"] <= end]

    def use(self, start: float, end: float) -> list[float]:
        """Its figures between those times, in the order of `USE`."""
        within = self.within(start, end)
        grown = {key: within[-1][key] - within[0][key] for key in within[0]}
        ticks, seconds = sum(grown[state] for state in CPU_STATES), grown["at"]
        return [
            100 * sum(grown[state] for state in COMPUTING) / ticks,
            100 * grown["steal"] / ticks,
            100 * (grown["idle"] + grown["iowait"]) / ticks,
            statistics.fmean(sample["runnable"] for sample in within),
            100 * grown["disk_busy_s"] / seconds,
            8e-6 * grown["sent_bytes"] / seconds,
        ]


USE = [
    "Computing, %",
    "Stolen, %",
    "Idle, %",
    "Runnable threads",
    "Disk busy, %",
    "Sending, Mb/s",
]


def show_machines(
    run: Run, machines: list[Machine], ninety_s: float, tail: set[str]
) -> None:
    window = run["began_at"], run["began_at"] + ninety_s
    # One that died early may have no two samples.
    machines = [it for it in machines if len(it.within(*window)) > 1]
    senders = {move["from"] for move in run["migrations"]}
    kinds = defaultdict(list)
    for machine in machines:
        roles = {
            "source" if node in senders else role
            for node, role in machine.roles.items()
        }
        kinds[" and ".join(sorted(roles)) or "client"].append(machine.use(*window))
    rows = (
        [f"{kind} ({len(uses)})", *map(statistics.fmean, zip(*uses, strict=True))]
        for kind, uses in sorted(kinds.items())
    )
    table(["Machines' mean, up to the 90%", *USE], rows)

    lost = {
        it.name: it.use(*window)[USE.index("Stolen, %")] / 100 * it.samples[0]["cores"]
        for it in machines
    }
    each = sorted(lost.items(), key=lambda it: it[1], reverse=True)
    print(f"Cores lost to other tenants (median {rank(lost.values(), 0.5):.1f}):")
    print(", ".join(f"{name} {cores:.1f}" for name, cores in each), end="\n\n")

    aborted = [move for move in run["migrations"] if move["outcome"] == "aborted"]

    def troubles(machine: Machine) -> tuple[int, int]:
        late = {
            move["from"]
            for move in run["migrations"]
            if move["from"] in tail
            and machine.roles.keys() & {move["from"], move["to"]}
        }
        return sum(
            bool(machine.roles.keys() & {it["from"], it["to"]}) for it in aborted
        ), len(late)

    worst = sorted(machines, key=troubles, reverse=True)[:6]
    head = [
        "The machines with most aborts",
        "Aborts",
        "Sources in the tail, here or sending here",
        *USE,
    ]
    table(head, ([it.name, *troubles(it), *it.use(*window)] for it in worst))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("timeline", type=Path)
    parser.add_argument("usage", type=Path, nargs="*")
    options = parser.parse_args()
    run = json.loads(options.timeline.read_text())
    commits = first_and_last_commits(run)
    if run["turns"] or not commits:
        raise SystemExit("this needs a drain that moved guests, and no rollout")
    hosts = [host for host in sources(run) if host.name in commits]
    ninety_s = rank((last for _, last in commits.values()), 0.9)
    tail = {name for name, (_, last) in commits.items() if last > ninety_s}
    print(f"drain_s {run['drain_s']}, floor_s {run['floor_s']}\n")
    show_phases(hosts, commits)
    by_end = sorted(hosts, key=lambda host: commits[host.name][1])
    groups = {
        "The first 90%": [host for host in hosts if host.name not in tail],
        "The tail": [host for host in hosts if host.name in tail],
        "The last 1%": by_end[-math.ceil(len(hosts) / 100) :],
    }
    show_groups(run, groups)
    if options.usage:
        show_machines(
            run, [Machine.read(path) for path in options.usage], ninety_s, tail
        )


if __name__ == "__main__":
    main()
