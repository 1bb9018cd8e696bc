#!/usr/bin/env python3
"""Times what users wait for on one host, through a controller's API and the command line.

testing/bench/guest_waits.py --program target/release/stillpoint
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from versus import system
from versus.lab import Api, lab_up
from versus.results import summary

SHAPES = [(2, "4MiB"), (2, "256MiB"), (64, "4GiB")]
CROWDS = [1, 1000]
RUNS = 5


class Stopwatch:
    def __init__(self) -> None:
        self._times_ms: dict[str, list[float]] = defaultdict(list)

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        began = time.perf_counter()
        yield
        self._times_ms[name].append((time.perf_counter() - began) * 1e3)

    def show(self, label: str) -> None:
        cells = (f"{name} {summary(times)}" for name, times in self._times_ms.items())
        print(f"{label}:", ", ".join(cells), flush=True)


def through_api(api: Api, vcpus: int, memory: str) -> None:
    watch = Stopwatch()
    guest = {"name": "g", "vcpus": vcpus, "memory": memory}
    for _ in range(RUNS):
        with watch.timing("create"):
            api.call("POST", "/v1/guests", guest)
        with watch.timing("checksum"):
            api.call("GET", "/v1/guests/g/checksum")
        with watch.timing("snapshot"):
            snapshot = api.call("POST", "/v1/guests/g/snapshots", {})
        with watch.timing("delete"):
            api.call("DELETE", "/v1/guests/g")
        with watch.timing("restore"):
            api.call("POST", f"/v1/snapshots/{snapshot['id']}/restore", {"name": "g"})
        api.call("DELETE", f"/v1/snapshots/{snapshot['id']}")
        api.call("DELETE", "/v1/guests/g")
    watch.show(f"API, {vcpus} vCPUs, {memory}")


def through_command_line(program: Path, config: Path) -> None:
    watch = Stopwatch()
    for _ in range(RUNS):
        for verb in ("create g --memory 4MiB", "list", "pause g", "delete g"):
            with watch.timing(verb.split()[0]):
                system.run("", program, "--config", config, "guest", *verb.split())
    watch.show("Command line, 2 vCPUs, 4MiB")


def restarts(api: Api, lab: dict[str, Any]) -> None:
    """From a host daemon's start until it serves the first and last of the guests it found."""
    node = next(node for node in lab["nodes"] if node["role"] == "host")
    daemons: list[subprocess.Popen[bytes]] = []
    idle = {"vcpus": 2, "memory": "1MiB", "write_rate": "0B/s"}

    def has_adopted() -> bool:
        with suppress(OSError, RuntimeError):
            host = Api(node["api"], lab)
            return all(host.call("GET", f"/v1/guests/g{n}") for n in (0, made - 1))
        return False

    made, pid = 0, node["pid"]
    try:
        for count in CROWDS:
            for number in range(made, count):
                api.call("POST", "/v1/guests", {"name": f"g{number}", **idle})
            made, watch = count, Stopwatch()
            for _ in range(RUNS):
                os.kill(pid, signal.SIGKILL)
                time.sleep(0.5)
                with watch.timing("start"):
                    daemons.append(
                        subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL)
                    )
                    system.wait_until("the guests are adopted", has_adopted)
                pid = daemons[-1].pid
            watch.show(f"Host daemon with {count} guests")
            time.sleep(3)
    finally:
        for daemon in daemons:
            daemon.kill()
            daemon.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    program = parser.parse_args().program
    with (
        tempfile.TemporaryDirectory() as folder,
        lab_up(program, Path(folder), 1) as lab,
    ):
        print(f"ms: the median and range of {RUNS}")
        api = Api(lab["api"][0], lab)
        for vcpus, memory in SHAPES:
            through_api(api, vcpus, memory)
        through_command_line(program, Path(folder) / "lab" / "lab.json")
        restarts(api, lab)


if __name__ == "__main__":
    main()
