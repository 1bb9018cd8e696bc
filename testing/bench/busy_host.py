#!/usr/bin/env python3
"""Drains six Linux VMs from a host of two cores, which in turn is idle and four times oversubscribed.

    sudo testing/bench/busy_host.py --program target/release/stillpoint

Eight busy loops stand for the host's other tenants. Daemons and guests raise their priorities as the
package's unit has them do, which takes root. It needs four cores, and is fairer with eight.
"""

import argparse
import os
import signal
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from versus import system
from versus.cases import Figures, Load, Move
from versus.cpu import family
from versus.linux import Linux
from versus.stillpoint import link_of
from versus.vms import Fleet, Host, fleet

LOAD = Load(256, 2, dirty_mib_s=5, is_linux=True)
GUESTS, CORES, LOOPS = 6, 2, 8
SHOWN = ("seconds", "median_blackout_ms", "blackout_ms", "aborted", "cpu_s")


def pin(process: int, cores: list[int]) -> None:
    for member in family(Path(f"/proc/{process}")):
        for thread in member.glob("task/*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def share_out_cores(vms: Fleet) -> dict[str, list[int]]:
    """Each host gets two, and the controller and this client get any others."""
    cores = sorted(os.sched_getaffinity(0))
    own = {"host-0": cores[:CORES], "host-1": cores[CORES : 2 * CORES]}
    for node in vms.lab["nodes"]:
        pin(node["pid"], own.get(node["name"], cores[2 * CORES :] or cores))
    os.sched_setaffinity(0, cores[2 * CORES :] or cores)
    return own


@contextmanager
def busy_loops(count: int, cores: list[int]) -> Iterator[None]:
    with ExitStack() as stack:
        for _ in range(count):
            loop = stack.enter_context(
                subprocess.Popen(["sh", "-c", "while :; do :; done"])
            )
            stack.callback(loop.kill)
            pin(loop.pid, cores)
        yield


def drain(vms: Fleet, host: Host, move: Move) -> Figures:
    """`cpu_s` is of all nodes, without vCPUs. Tenants lose the source's part of it."""
    earlier = {it["id"] for it in vms.call("GET", "migrations")["migrations"]}
    figures = host.empty(move)
    figures = {key: figures[key] for key in SHOWN}
    moves = vms.call("GET", "migrations")["migrations"]
    parts = [
        vms.outcome(it["id"])["blackout_parts"]
        for it in moves
        if it["id"] not in earlier
    ]
    parts = [it for it in parts if it]
    return figures | {
        key: statistics.median(it[key] for it in parts) for key in parts[0]
    }


def drains(program: Path, move: Move, runs: int) -> Iterator[tuple[bool, Figures]]:
    with (
        tempfile.TemporaryDirectory(prefix="busy-host-") as folder,
        fleet(program, Path(folder), 2, f"--link={link_of(move)}") as vms,
    ):
        cores = share_out_cores(vms)
        guests = [Linux(vms.folder, f"vm{n}", LOAD) for n in range(GUESTS)]
        host = Host(vms, guests)
        for guest in guests:
            guest.wait_for("boots", 1)
        # Each host is the source of both kinds.
        for is_busy in ([False, True, True, False] * runs)[: 2 * runs]:
            source = vms.show(guests[0])["host"]
            with busy_loops(LOOPS if is_busy else 0, cores[source]):
                yield is_busy, drain(vms, host, move)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--program", type=Path, default="target/release/stillpoint")
    parser.add_argument("--runs", type=int, default=3, help="of each kind, in turn")
    parser.add_argument("--link", type=float, default=2, help="in Gb/s")
    parser.add_argument("--unraised", action="store_true", help="raise no priority")
    options = parser.parse_args()
    system.enter_private_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    os.environ["STILLPOINT_RAISE_PRIORITY"] = "0" if options.unraised else "1"
    move = Move(LOAD, GUESTS, options.link, deadline_s=120)
    found: dict[bool, list[Figures]] = {False: [], True: []}
    for is_busy, figures in drains(options.program.resolve(), move, options.runs):
        found[is_busy].append(figures)
        shown = (f"{key}={value:.3g}" for key, value in figures.items())
        print("busy" if is_busy else "idle", *shown, flush=True)
    for key in SHOWN[:2]:
        idle, busy = (
            statistics.median(it[key] for it in its) for its in found.values()
        )
        print(f"{key}, busy over idle: {busy / idle:.2f}")


if __name__ == "__main__":
    main()
