#!/usr/bin/env python3
"""Prints this machine's counters twice a second, as JSON lines, for `where_time_goes.py`.

Its `steal` is the CPU time that a virtual machine has lost to other tenants.

testing/bench/usage.py --nodes lab/lab.json > machine.usage
"""

import argparse
import json
import time
from pathlib import Path

EVERY_S = 0.5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def rows(path: str) -> list[list[str]]:
    return [
        line.replace(":", " ").split() for line in Path(path).read_text().splitlines()
    ]


def counters() -> dict[str, float]:
    """Each only grows, but for `cores` and `runnable`."""
    stat = {row[0]: row[1:] for row in rows("/proc/stat")}
    cards = [
        row
        for row in rows("/proc/net/dev")[2:]
        if Path(f"/sys/class/net/{row[0]}/device").exists()
    ]
    disks = [
        row
        for row in rows("/proc/diskstats")
        if Path(f"/sys/block/{row[2]}/device").exists()
    ]
    return {
        "at": time.time(),
        **{
            state: int(ticks)
            for state, ticks in zip(CPU_STATES, stat["cpu"], strict=False)
        },
        "cores": sum(name.startswith("cpu") for name in stat) - 1,
        "runnable": int(stat["procs_running"][0]),
        "sent_bytes": sum(int(card[9]) for card in cards),
        "disk_busy_s": sum(int(disk[12]) for disk in disks) / 1000,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--nodes", type=Path, help="the lab.json of this machine's nodes, if any"
    )
    parser.add_argument("--seconds", type=float, default=900)
    options = parser.parse_args()
    nodes = json.loads(options.nodes.read_text())["nodes"] if options.nodes else []
    print(json.dumps({node["name"]: node["role"] for node in nodes}))
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        print(json.dumps(counters()), flush=True)
        time.sleep(EVERY_S)


if __name__ == "__main__":
    main()
