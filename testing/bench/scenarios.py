#!/usr/bin/env python3
"""Plays scenarios on fresh seeds, and prints the worst of each figure.

    testing/bench/scenarios.py --program target/release/stillpoint --runs 5 night hot

A figure that is better when high shows its lowest run, and any other its highest.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"

# A short name for each path into the report.
FIGURES = {
    "ratio": "ratio",
    "gbit_s": "gbit_s",
    "blackout_p99": "blackout_ms.p99",
    "blackout": "blackout_ms.max",
    "stall": "stall_ms.max",
    "lost": "lost_work.overall",
    "lost_guest": "lost_work.worst_guest",
    "lost_quiet": "groups.quiet.lost_work.overall",
    "progress": "least_progress",
    "pause_p50": "pause_ms.p50",
    "pause_p99": "pause_executing_ms.p99",
    "load": "load_delivered",
    "refused": "pause_refused",
    "refused_percent": "refused_percent",
    "aborted": "aborted",
    "wire_gb": "wire_gb",
    "cpu_s": "engine_cpu_s",
}
BETTER_WHEN_HIGH = {"gbit_s", "progress", "load"}


def play(program: Path, scenario: str, seed: int, flags: list[str]) -> dict[str, float]:
    """Returns the figures of one run, and exits if it broke a promise or left a guest."""
    file = scenario if scenario.endswith(".toml") else SCENARIOS / f"{scenario}.toml"
    command = [str(program), "lab", "run", str(file), "--json", "--seed", str(seed)]
    command += flags
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if run.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{run.stdout}{run.stderr}")
    report = json.loads(run.stdout)
    report["wire_gb"] = report["wire_bytes"] / 1e9
    if report["pause_calls"]:
        report["refused_percent"] = (
            100 * report["pause_refused"] / report["pause_calls"]
        )
    found = {name: look_up(report, path) for name, path in FIGURES.items()}
    return {name: value for name, value in found.items() if value is not None}


def look_up(report: Any, path: str) -> float | None:
    for key in path.split("."):
        report = (report or {}).get(key)
    return None if report is None else float(report)


def show(label: str, figures: dict[str, float]) -> None:
    print(
        label, *(f"{name}={value:.4g}" for name, value in figures.items()), flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "scenarios", nargs="+", help="names in scenarios/, or paths of TOML files"
    )
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument(
        "--each", action="store_true", help="also print each run, with its seed"
    )
    parser.add_argument("--median", action="store_true", help="also print the medians")
    parser.add_argument(
        "--etcd", action="store_true", help="use etcd and three controllers"
    )
    parser.add_argument(
        "--raised",
        action="store_true",
        help="rank the lab's control work above vCPUs, as the host's unit does (needs root)",
    )
    options = parser.parse_args()
    flags = ["--ledger", "etcd", "--controllers", "3"] if options.etcd else []
    if options.raised:
        os.environ["STILLPOINT_RAISE_PRIORITY"] = "1"
    for scenario in options.scenarios:
        runs = []
        for _ in range(options.runs):
            seed = secrets.randbelow(1 << 31)
            runs.append(play(options.program, scenario, seed, flags))
            if options.each:
                show(f"{scenario} seed {seed}:", runs[-1])
        columns = {name: [run[name] for run in runs if name in run] for name in FIGURES}
        columns = {name: column for name, column in columns.items() if column}
        if options.median:
            show(
                f"{scenario} median:",
                {n: statistics.median(c) for n, c in columns.items()},
            )
        worst = {
            n: min(c) if n in BETTER_WHEN_HIGH else max(c) for n, c in columns.items()
        }
        show(f"{scenario} worst:", worst)


if __name__ == "__main__":
    main()
