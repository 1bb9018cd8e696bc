#!/usr/bin/env python3
"""Keeps a cluster on etcd busy for an hour, and prints what its daemons hold as time passes.

    testing/bench/long_run.py --program target/release/stillpoint --keep-finished 10m

The ledger remembers each move and request for `keep_finished`, so memory can level off only in a
run that is several times as long as that.
"""

import argparse
import http.client
import os
import random
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any

from versus.lab import Api, Refused, lab_up

HOSTS = 6
GUESTS = [f"g{number}" for number in range(24)]
# A few guests get most of the commands.
WEIGHTS = [1 / (rank + 1) for rank in range(len(GUESTS))]
SMALL: dict[str, object] = {"vcpus": 2, "memory": "2MiB", "write_rate": "64KiB/s"}
MIB = 1 << 20
NAMES = count()
ENDED = threading.Event()


def pause(api: Api) -> None:
    path = f"/v1/guests/{random.choices(GUESTS, WEIGHTS)[0]}"
    hold = api.call("POST", f"{path}/pause", {"ttl": "5s"})
    api.call("POST", f"{path}/resume", {"epoch": hold["epoch"]})


def move(api: Api) -> None:
    order = {"guest": random.choice(GUESTS), "request_id": f"move-{next(NAMES)}"}
    api.call("POST", "/v1/migrations", dict(order))


def drain(api: Api) -> None:
    host = f"host-{random.randrange(HOSTS)}"
    path = f"/v1/drains/{api.call('POST', '/v1/drains', {'hosts': [host]})['id']}"
    while api.call("GET", path)["state"] != "done":
        time.sleep(0.2)
    api.call("POST", f"/v1/hosts/{host}/uncordon", {"force": True})


def create_and_delete(api: Api) -> None:
    guest = api.call("POST", "/v1/guests", {"name": f"brief-{next(NAMES)}", **SMALL})
    api.call("DELETE", f"/v1/guests/{guest['id']}")


# Each client, with the seconds between its turns.
CLIENTS = ((pause, 0.1), (move, 0.5), (drain, 4), (create_and_delete, 0.5))


def repeat(
    act: Callable[[Api], None],
    every_s: float,
    connect: Callable[[], Api],
    done: Counter[str],
) -> None:
    api = connect()
    while not ENDED.is_set():
        began = time.monotonic()
        try:
            act(api)
            done[act.__name__] += 1
        except Refused as refusal:
            done[f"{act.__name__} refused as {refusal.code}"] += 1
        except (OSError, http.client.HTTPException):
            done[f"{act.__name__} unanswered"] += 1
            api = connect()
        time.sleep(max(0, began + every_s - time.monotonic()))


def own_memory(pid: int) -> float:
    """Leaves out mapped files, which the kernel can take back."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) / 1024


def children(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for file in lists for child in file.read_text().split()]


def measure(lab: dict[str, Any], folder: Path) -> dict[str, float]:
    """The largest of each kind."""

    def pids(role: str) -> list[int]:
        return [node["pid"] for node in lab["nodes"] if node["role"] == role]

    def size(name: str) -> float:
        return max(file.stat().st_size for file in folder.rglob(name)) / MIB

    daemons = pids("controller") + pids("host")
    return {
        "Controller, MiB": max(map(own_memory, pids("controller"))),
        "etcd, MiB": max(
            own_memory(it) for member in pids("ledger") for it in children(member)
        ),
        "etcd's file, MiB": size("snap/db"),
        "Host, MiB": max(map(own_memory, pids("host"))),
        "notes.json, MiB": size("notes.json"),
        "Threads": max(len(os.listdir(f"/proc/{pid}/task")) for pid in daemons),
        "Open files": max(len(os.listdir(f"/proc/{pid}/fd")) for pid in daemons),
    }


def watch(lab: dict[str, Any], folder: Path, minutes: int, done: Counter[str]) -> None:
    """Prints the peaks of each five minutes, since logs and heaps rise and fall."""
    began, peaks = time.monotonic(), dict[str, float]()
    print("| Minute |", " | ".join(measure(lab, folder)), "| Calls |", flush=True)
    for minute in range(5, minutes + 1, 5):
        while time.monotonic() < began + minute * 60:
            time.sleep(5)
            try:
                now = measure(lab, folder)
            except FileNotFoundError:  # A thread or a folder has just gone.
                continue
            peaks = {
                name: max(value, peaks.get(name, 0)) for name, value in now.items()
            }
        cells = " | ".join(f"{value:.3g}" for value in peaks.values())
        print(f"| {minute} | {cells} | {dict(done)} |", flush=True)
        peaks = {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--keep-finished", default="12h")
    options = parser.parse_args()
    os.environ["STILLPOINT_KEEP_FINISHED"] = options.keep_finished
    flags = ("--ledger=etcd", "--controllers=2")
    with (
        tempfile.TemporaryDirectory() as folder,
        lab_up(options.program, Path(folder), HOSTS, *flags) as lab,
    ):
        urls = [node["api"] for node in lab["nodes"] if node["role"] == "controller"]

        def connect() -> Api:
            return Api(random.choice(urls), lab)

        for name in GUESTS:
            connect().call("POST", "/v1/guests", {"name": name, **SMALL})
        done: Counter[str] = Counter()
        clients = [
            threading.Thread(target=repeat, args=(*client, connect, done), daemon=True)
            for client in CLIENTS
        ]
        for client in clients:
            client.start()
        watch(lab, Path(folder), options.minutes, done)
        ENDED.set()
        for client in clients:
            client.join()
        for name in GUESTS:
            connect().call("GET", f"/v1/guests/{name}/checksum")


if __name__ == "__main__":
    main()
