#!/usr/bin/env python3
"""Moves Linux VMs again and again, while they are paused, suspended and rebooted.

    testing/bench/linux_moves.py --program target/release/stillpoint --moves 1000

Every move compares all memory on both hosts, and every guest checks its own memory and disks.
Meanwhile the guests do direct I/O, take network traffic and free memory. Some have UEFI, and
some a local disk. Half of them never reboot, and each of those keeps one TCP connection, which
must answer after each of its moves. No host may find that its log has missed a write.
"""

import argparse
import json
import random
import signal
import socket
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from versus import system
from versus.cases import Load
from versus.lab import Refused
from versus.linux import Linux, parse_status
from versus.vms import Fleet, Json, fleet

LOAD = Load(256, 2, fill=0.1, dirty_mib_s=2, is_linux=True)
# Each tick of the guest also reads one such unit.
DATA = "data_mib=8 data_write_kib=256 data_kib_s=1024"
FREED_MIB = 32
PACKETS_S = 200
BRIDGE = "br0"
PORT = 7000
# Long enough for TCP's retries, which back off while a guest is held.
ANSWER_WITHIN_S = 120
# A guest's boot or sleep lasts through many moves, so these come seldom.
SHARE_OF_REBOOTS = 0.1


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise RuntimeError(complaint)


def address_of(guest: Linux) -> tuple[str, int]:
    return guest.address.partition("/")[0], PORT


def create(vms: Fleet, folder: Path, number: int, compare_memory: bool) -> Linux:
    guest = Linux(folder, f"vm{number}", LOAD, f"10.0.0.{number + 1}/24")
    data = {"path": f"{guest.name}.data", "storage": "local", "size": "8MiB"}
    if number % 4 in (0, 3):
        data |= {"path": str(guest.folder / data["path"]), "storage": "shared"}
    return vms.define(
        guest,
        cmdline=f"{guest.cmdline} {DATA}",
        disks=[{"path": str(guest.disk)}, data],
        firmware="uefi" if number % 4 >= 2 else "bios",
        nics=[{"bridge": BRIDGE}],
        compare_memory=compare_memory,
    )


class Run:
    def __init__(self, vms: Fleet, options: argparse.Namespace) -> None:
        self.vms, self.moves, self.seed = vms, options.moves, options.seed
        self.is_storm, self.max_blackout = options.storm, options.max_blackout
        self.counts: Counter[str] = Counter()
        self.blackouts_ms: list[float] = []
        self.over = threading.Event()
        self._lock = threading.Lock()

    def count(self, what: str) -> None:
        with self._lock:
            self.counts[what] += 1
            if self.counts["moves"] >= self.moves:
                self.over.set()

    def keep_moving(
        self, guest: Linux, after_each: Callable[[], None] = lambda: None
    ) -> None:
        while not self.over.is_set():
            began = self.vms.start_move(guest, max_blackout=self.max_blackout)
            move = self.vms.outcome(began)
            after_each()
            if move["outcome"] == "aborted":
                require(move["landed"] == "source", f"a move cost its guest: {move}")
                require("differs" not in move["reason"], f"memory differed: {move}")
                self.count(f"aborts: {move['reason']}")
                continue
            sums = {move["source_checksum"], move["destination_checksum"]}
            require(len(sums) == 1 and None not in sums, f"memory differed: {move}")
            comparison = move.get("comparison", "unknown")
            require(comparison.startswith("equal"), f"it was not found equal: {move}")
            self.count(f"comparisons: {comparison}")
            self.blackouts_ms.append(move["blackout_ms"])
            self.count("moves")

    def keep_moving_connected(self, guest: Linux) -> None:
        with socket.create_connection(address_of(guest), ANSWER_WITHIN_S) as connection:
            answers, writes = connection.makefile("rb"), 0

            def ask() -> None:
                nonlocal writes
                connection.sendall(b"\n")
                status = parse_status(answers.readline())
                require(status, f"{guest.name} closed its connection")
                require(status["writes"] >= writes, f"{guest.name} went back in time")
                writes = status["writes"]
                self.count("answers over TCP")

            self.keep_moving(guest, ask)
        self.count("connections that lasted")

    def keep_sending_packets(self, guests: list[Linux]) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.setblocking(False)
            while not self.over.wait(1 / PACKETS_S):
                for guest in guests:
                    # A guest that is stopped lets the queue fill, and answers no ARP.
                    with suppress(OSError):
                        sender.sendto(random.randbytes(1400), address_of(guest))

    def keep_watching_hosts(self) -> None:
        """A missed write is sent all the same, so only its host tells of it."""
        while not self.over.wait(1):
            self.check_hosts()

    def check_hosts(self) -> None:
        for host in self.vms.call("GET", "hosts")["hosts"]:
            log = host["qemu"].get("write_log")
            require(not log, f"{host['name']} does not trust its log: {log}")

    def keep_pausing(self, guest: Linux) -> None:
        dice = random.Random(f"{self.seed} {guest.name}")
        while not self.over.wait(dice.uniform(0, 0.05)):
            stop, end = dice.choice([("pause", "resume")] * 3 + [("suspend", "wake")])
            ttl = {"ttl": "forever"} if stop == "pause" else {}
            epoch = self.command(guest, stop, **ttl)["epoch"]
            time.sleep(dice.uniform(0, 0.02))
            self.command(guest, end, epoch=epoch)
            self.count(f"commands: {stop}")
        guest.check_is_whole()
        require(guest.status()["boots"] == 1, f"{guest.name} rebooted unasked")

    def keep_disturbing(self, guest: Linux, may_reboot: bool) -> None:
        dice, boots, has_slept = random.Random(f"{self.seed} {guest.name}"), 1, False
        while not self.over.wait(dice.uniform(0, 1)):
            seconds, roll = dice.uniform(0.01, 1.5), dice.random()
            try:
                if roll < SHARE_OF_REBOOTS and may_reboot:
                    self.reboot(guest, boots + 1, by_itself=dice.random() < 0.5)
                    boots, has_slept = boots + 1, False
                elif roll < 0.3 and not has_slept:
                    self.sleep(guest, seconds)
                    has_slept = True
                elif roll < 0.45:
                    guest.order(f"use {FREED_MIB}")
                    self.count("times that memory was freed")
                elif roll < 0.6:
                    epoch = self.vms.command(guest, "suspend")["epoch"]
                    self.hold(guest, "suspended", seconds, "wake", epoch)
                else:
                    epoch = self.vms.command(guest, "pause", ttl="forever")["epoch"]
                    self.hold(guest, "paused", seconds, "resume", epoch)
            except Refused as refusal:
                self.count(f"refusals: {refusal.code}")
        guest.check_is_whole()
        require(guest.status()["boots"] == boots, f"{guest.name} rebooted unasked")

    def insist(self, call: Callable[[], Json]) -> Json:
        """Repeats a call whose refusal says that it may pass."""
        while True:
            try:
                return call()
            except Refused as refusal:
                require(refusal.is_retryable, str(refusal))
                self.count(f"refusals: {refusal.code}")

    def command(self, guest: Linux, verb: str, **body: object) -> Json:
        body["request_id"] = uuid4().hex
        return self.insist(lambda: self.vms.command(guest, verb, **body))

    def hold(
        self, guest: Linux, state: str, seconds: float, verb: str, epoch: int
    ) -> None:
        """The guest must write nothing meanwhile, wherever it goes."""
        disk = guest.disk_content()
        before = self.insist(lambda: self.vms.show(guest))
        time.sleep(seconds)
        after = self.insist(lambda: self.vms.show(guest))
        require(after["state"] == state, f"it should be {state}: {after}")
        require(guest.disk_content() == disk, f"{guest.name} wrote while {state}")
        self.insist(lambda: self.vms.command(guest, verb, epoch=epoch))
        self.count(f"times {state}")
        for _ in range(after["moves"] - before["moves"]):
            self.count(f"moves while {state}")

    def sleep(self, guest: Linux, seconds: float) -> None:
        """The guest suspends itself to RAM."""
        guest.order("suspend")

        def suspension() -> int | None:
            epoch: int | None = self.insist(lambda: self.vms.show(guest))[
                "suspended_at"
            ]
            return epoch

        system.wait_until(f"{guest.name} sleeps", suspension, every_s=0.05)
        self.hold(guest, "suspended", seconds, "wake", suspension() or 0)
        guest.wait_for("wakes", 1)
        self.count("suspensions of the guest's own")

    def reboot(self, guest: Linux, boots: int, by_itself: bool) -> None:
        if by_itself:
            guest.order("reboot")
        else:
            self.vms.command(guest, "reboot")
        guest.wait_for("boots", boots)
        self.count("reboots of the guest's own" if by_itself else "reboots by the API")

    def play(self, guests: list[Linux]) -> None:
        with ThreadPoolExecutor(2 * len(guests) + 2) as pool:
            jobs = [pool.submit(self.keep_moving, guest) for guest in guests[1::2]]
            jobs += [
                pool.submit(self.keep_moving_connected, one) for one in guests[::2]
            ]
            jobs.append(pool.submit(self.keep_sending_packets, guests))
            jobs.append(pool.submit(self.keep_watching_hosts))
            for index, guest in enumerate(guests):
                jobs.append(
                    pool.submit(self.keep_pausing, guest)
                    if self.is_storm
                    else pool.submit(self.keep_disturbing, guest, index % 2 == 1)
                )
            try:
                for job in wait(jobs, return_when=FIRST_EXCEPTION).done:
                    job.result()
            except BaseException as error:
                print(f"failed after {dict(self.counts)}: {error!r}", file=sys.stderr)
                raise
            finally:
                self.over.set()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--program", type=Path, default="target/release/stillpoint")
    parser.add_argument("--moves", type=int, default=1000)
    parser.add_argument(
        "--guests", type=int, default=6, choices=range(1, 200), metavar="N"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--storm",
        action="store_true",
        help="only pause and suspend, many times a second, and fail if a move aborts",
    )
    parser.add_argument(
        "--compare-memory", action=argparse.BooleanOptionalAction, default=True
    )
    parser.add_argument("--max-blackout", help="of each move, such as 2s")
    parser.add_argument("--dir", type=Path, help="a new folder that keeps the logs")
    options = parser.parse_args()
    system.enter_private_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    system.run(f"ip link add {BRIDGE} up type bridge")
    system.run(f"ip address add 10.0.0.254/24 dev {BRIDGE}")
    with tempfile.TemporaryDirectory(prefix="linux-moves-") as scratch:
        folder = (options.dir or Path(scratch)).resolve()
        folder.mkdir(exist_ok=True)
        with fleet(
            options.program.resolve(), folder, 3, f"--vm-bridge={BRIDGE}"
        ) as vms:
            guests = [
                create(vms, folder / "vms", number, options.compare_memory)
                for number in range(options.guests)
            ]
            for guest in guests:
                guest.wait_for("boots", 1)
            run, began = Run(vms, options), time.monotonic()
            run.play(guests)
            run.check_hosts()
    figures = {
        "seconds": round(time.monotonic() - began),
        "median blackout, ms": round(statistics.median(run.blackouts_ms)),
        "worst blackout, ms": round(max(run.blackouts_ms)),
    }
    print(json.dumps(dict(sorted(run.counts.items())) | figures, indent=1))
    has_aborts = any(what.startswith("aborts") for what in run.counts)
    require(not (options.storm and has_aborts), "a move has aborted")


if __name__ == "__main__":
    main()
