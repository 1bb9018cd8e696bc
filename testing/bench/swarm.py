#!/usr/bin/env python3
"""Plays the swarm's cases, and prints each one's figures on a line.

    testing/bench/swarm.py storm quiet short starved

At full size a case needs 32 cores, and takes 3 to 25 minutes.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

EMERGENCY = "--rollout 5s --copy-time 500ms --max-hosts-down 600 --pauses 2000 --skew"
CASES = {
    "storm": "--hosts 40000 --pauses 5000 --skew",
    "quiet": "--hosts 40000",
    "short": "--hosts 40000 --copy-time 200ms",
    "starved": "--hosts 40000 --copy-time 200ms --controller-cores 2",
    "largest": "--hosts 100000 --controllers 12",
    "emergency": f"--hosts 40000 {EMERGENCY} --drained 1 --never-return 400 --deaths 200",
    "tenth-emergency": f"--hosts 40000 {EMERGENCY} --drained 0.1 --never-return 40 --deaths 20",
    "bad-patch": f"--hosts 40000 {EMERGENCY} --drained 1 --canary 20 --bad-patch",
}
MOST_ITEMS = 40


def brief(value: Any) -> str:
    """A spread reads p50/p99/max. A long series keeps the worst of each stretch."""
    if isinstance(value, dict) and "p99" in value:
        return "/".join(brief(part) for part in value.values() if part is not None)
    if isinstance(value, dict):
        return ",".join(f"{key}:{brief(it)}" for key, it in value.items() if brief(it))
    if isinstance(value, list):
        step = len(value) // MOST_ITEMS + 1
        starts = range(0, len(value), step)
        return ",".join(brief(max(value[at : at + step])) for at in starts)
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return "" if value is None else str(value)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--dir", type=Path, help="keep each case's logs under here")
    options = parser.parse_args()
    failed = False
    for case in options.cases:
        command = [str(options.program), "lab", "swarm", *CASES[case].split()]
        if options.dir:
            command += ["--dir", str(options.dir / case)]
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        failed |= run.returncode != 0
        figures = {key: brief(it) for key, it in json.loads(run.stdout or "{}").items()}
        print(case, *(f"{key}={it}" for key, it in figures.items() if it), flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
