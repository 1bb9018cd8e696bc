#!/usr/bin/env python3
"""Plays a small fleet.toml on two controllers, and kills one while the other is short of CPU or link.

    testing/bench/survivor.py --pauses 5000 --one-core
    testing/bench/survivor.py --pauses 2500 --mbit 55

It runs in a network namespace of its own, and needs `unshare`, `ip`, `tc` and `taskset`.
"""

import argparse
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from versus.system import enter_private_network, run, wait_until

from scenarios import SCENARIOS, look_up, show

KILL_AFTER_S = 8
GIVE_UP_AFTER_S = 120
FIGURES = (
    "ratio",
    "aborted",
    "stall_ms.p99",
    "pause_ms.p50",
    "pause_ms.max",
    "pause_refused",
    "pause_calls",
    "snapshots_checked",
)


def scaled_scenario(hosts: int, pauses: int, snapshots: int) -> str:
    text = (SCENARIOS / "fleet.toml").read_text(encoding="utf-8")
    for line, value in {
        "hosts = 6000": hosts,
        "hosts = 3000": hosts // 2,
        "max_in_flight = 5000": hosts * 5 // 6,
        "pause = 10000": pauses,
        "snapshot = 2": snapshots,
        "suspend = 300": pauses * 3 // 100,
        "late_resume = 1000": pauses // 10,
    }.items():
        before, after = text.split(f"\n{line}\n")
        text = f"{before}\n{line.split()[0]} = {value}\n{after}"
    return text


def limit_link(address: str, mbit: int) -> None:
    """Each way gets a queue of 1 MB, and packets as small as Ethernet's."""
    run("ip link set lo mtu 1500")
    run("tc qdisc add dev lo root handle 1: htb")
    for queue, way in (("1:1", "dst"), ("1:2", "src")):
        shape = f"htb rate {mbit}mbit burst 128k cburst 128k quantum 65536"
        run(f"tc class add dev lo parent 1: classid {queue} {shape}")
        run(f"tc qdisc add dev lo parent {queue} bfifo limit 1000000")
        match = f"u32 match ip {way} {address}/32 flowid {queue}"
        run(f"tc filter add dev lo parent 1: protocol ip {match}")


def play(options: argparse.Namespace, folder: Path, cleanup: ExitStack) -> None:
    def start(argv: list[str], cores: list[int], log: str) -> "subprocess.Popen[bytes]":
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *argv]
        with (
            (folder / f"{log}.out").open("wb") as out,
            (folder / f"{log}.log").open("wb") as err,
        ):
            process = subprocess.Popen(pinned, stdout=out, stderr=err)
        cleanup.callback(process.wait)
        cleanup.callback(process.terminate)
        return process

    def has_logged(words: str) -> bool:
        logs = [folder / "survivor.log", *folder.glob("lab/logs/controller*")]
        time.sleep(0.1)
        return any(words in log.read_text(encoding="utf-8") for log in logs)

    cores, own = sorted(os.sched_getaffinity(0)), 1 if options.one_core else 4
    shared, program = cores[:-own], str(options.program.resolve())
    config, scenario = folder / "lab" / "lab.json", folder / "night.toml"
    text = scaled_scenario(options.hosts, options.pauses, options.snapshots)
    scenario.write_text(text, encoding="utf-8")
    up = (
        f"lab up --hosts {options.hosts} --link 20Mbit --host-memory 1GiB --ledger etcd"
    )
    up += " --controllers 2 --dir"
    start([program, *up.split(), str(config.parent)], shared, "lab")
    wait_until("the lab is up", config.exists, 300)

    nodes = json.loads(config.read_bytes())["nodes"]
    survivor, victim = (node for node in nodes if node["role"] == "controller")
    os.kill(survivor["pid"], signal.SIGKILL)
    time.sleep(0.5)
    if options.mbit:
        limit_link(urlsplit(survivor["api"]).hostname, options.mbit)
    start(survivor["argv"], cores[-own:], "survivor")
    time.sleep(8)  # For half of the hosts to come back to it.

    seed = secrets.randbelow(1 << 31)
    attach = ["--attach", str(config), "--json", "--seed", str(seed)]
    night = start([program, "lab", "run", str(scenario), *attach], shared, "night")
    wait_until("the drain runs", lambda: has_logged("a drain is running"), 300)
    time.sleep(KILL_AFTER_S)
    os.kill(victim["pid"], signal.SIGKILL)
    try:
        failed = night.wait(GIVE_UP_AFTER_S)
    except subprocess.TimeoutExpired:
        sys.exit(f"seed {seed}: not finished {GIVE_UP_AFTER_S} s after the kill")
    output = (folder / "night.out").read_text(encoding="utf-8")
    if failed:
        sys.exit(f"seed {seed} failed:\n{output}{(folder / 'night.log').read_text()}")
    found = {path: look_up(json.loads(output), path) for path in FIGURES}
    show(f"seed {seed}:", {path: n for path, n in found.items() if n is not None})


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--hosts", type=int, default=840)
    parser.add_argument("--pauses", type=int, default=2500, help="a second")
    parser.add_argument("--snapshots", type=int, default=2, help="a second")
    parser.add_argument("--mbit", type=int, help="the survivor's link, each way")
    parser.add_argument("--one-core", action="store_true", help="instead of four")
    options = parser.parse_args()
    enter_private_network()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        play(options, Path(folder), cleanup)


if __name__ == "__main__":
    main()
