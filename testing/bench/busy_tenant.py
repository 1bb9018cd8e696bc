#!/usr/bin/env python3
"""Moves a Linux VM that rewrites 400 MiB flat out over 1 Gb/s, while a client keeps asking it.

    testing/bench/busy_tenant.py --program target/release/stillpoint

Each move is a first try under the default limits. Its line has the client's longest wait.
"""

import argparse
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from versus import system
from versus.cases import MIB, Load
from versus.linux import Linux
from versus.vms import Fleet, Json, fleet

LOAD = Load(684, 2, dirty_mib_s=None, is_linux=True)
BRIDGE, ADDRESS, PORT = "br0", "10.0.0.1", 7000
MOVES = 10
ASK_EVERY_S = 0.002
# The client goes on for so long after a move, and the guest gets back to its speed.
SETTLE_S = 1.0
SHOWN = ("outcome", "blackout_ms", "stall_ms", "slowed_ms", "rounds")


def make_bridge() -> None:
    system.run(f"ip link add {BRIDGE} up type bridge")
    system.run(f"ip address add 10.0.0.254/24 dev {BRIDGE}")


def move_under_a_client(vms: Fleet, guest: Linux, port: int, question: bytes) -> Json:
    """The guest answers each question with one line."""
    with (
        socket.create_connection((ADDRESS, port), 120) as connection,
        ThreadPoolExecutor(1) as pool,
    ):
        answers, waits_ms, began = connection.makefile("rb"), [], time.monotonic()

        def move() -> tuple[Json, float]:
            ended = vms.outcome(vms.start_move(guest))
            seconds = time.monotonic() - began
            time.sleep(SETTLE_S)
            return ended, seconds

        job = pool.submit(move)
        while not job.done():
            asked = time.monotonic()
            connection.sendall(question)
            if not answers.readline():
                raise RuntimeError("the guest closed its connection")
            waits_ms.append((time.monotonic() - asked) * 1e3)
            time.sleep(ASK_EVERY_S)
    ended, seconds = job.result()
    return {key: ended.get(key) for key in SHOWN} | {
        "seconds": round(seconds, 2),
        "sent_mib": ended["sent_bytes"] // MIB,
        "answers": len(waits_ms),
        "longest_wait_ms": round(max(waits_ms)),
        "reason": ended.get("reason"),
    }


def moves(program: Path, count: int) -> Iterator[Json]:
    flags = ("--link=1Gbit", f"--vm-bridge={BRIDGE}")
    with (
        tempfile.TemporaryDirectory(prefix="busy-tenant-") as folder,
        fleet(program, Path(folder), 2, *flags) as vms,
    ):
        guest = vms.create("tenant", LOAD, f"{ADDRESS}/24", nics=[{"bridge": BRIDGE}])
        guest.wait_for("boots", 1)
        for _ in range(count):
            yield move_under_a_client(vms, guest, PORT, b"\n")
        guest.check_is_whole()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--program", type=Path, default="target/release/stillpoint")
    parser.add_argument("--moves", type=int, default=MOVES)
    options = parser.parse_args()
    system.enter_private_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    make_bridge()
    for move in moves(options.program.resolve(), options.moves):
        print(move, flush=True)


if __name__ == "__main__":
    main()
