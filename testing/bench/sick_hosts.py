#!/usr/bin/env python3
"""Times a rollout in which a tenth of the hosts are sick, each in another way, against a healthy one.

    sudo testing/bench/sick_hosts.py target/release/stillpoint

A patch kills the host's daemon and starts it again, as sick as it was. Needs root, cc and util-linux.
"""

import argparse
import fcntl
import ipaddress
import json
import os
import random
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from versus.system import wait_until

SHIMS = Path(__file__).resolve().parents[2] / "testing/system/cluster/harness"
GUESTS_A_HOST = 3
GUEST = "--memory 16MiB --write-rate 64KiB/s"
LINK = "100Mbit"
PATCH_S = 2.0
# Root has no limit on threads.
OTHER_USER = "54329"


class Host:
    def __init__(self, node: Any, folder: Path) -> None:
        self.name: str = node["name"]
        self.argv: list[str] = node["argv"]
        self.data = Path(node["data_dir"])
        self.folder = folder
        self.first_pid: int = node["pid"]
        self.daemon: subprocess.Popen[bytes] | None = None
        self.prefix: list[str] = []
        self.log = os.open(
            folder / "lab/logs" / f"{self.name}.log", os.O_WRONLY | os.O_APPEND
        )
        # Only getaddrinfo reads an address in this form, so it serves as a name.
        address, port = self.flag("--listen").split(":")
        name = f"{int(ipaddress.IPv4Address(address)):#x}:{port}"
        self.argv[self.argv.index("--advertise") + 1] = name

    def flag(self, name: str) -> str:
        return self.argv[self.argv.index(name) + 1]

    def stop(self) -> None:
        if self.daemon:
            self.daemon.kill()
            self.daemon.wait()
        else:
            os.kill(self.first_pid, signal.SIGKILL)
            wait_until(
                "a daemon ends", lambda: not Path(f"/proc/{self.first_pid}").exists()
            )

    def patch(self) -> None:
        self.stop()
        time.sleep(PATCH_S)
        self.start()

    def start(self) -> None:
        self.daemon = subprocess.Popen(
            self.prefix + self.argv, stdout=self.log, stderr=self.log
        )

    def preload(self, shim: str, setting: str) -> None:
        library = self.folder / f"{self.name}.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", SHIMS / f"{shim}.c", "-o", library], check=True
        )
        self.prefix = ["env", f"LD_PRELOAD={library}", setting]


# Each prepares a healthy host, and returns what makes it sick once it has its guests.
Sickness = Callable[[Host], Callable[[], object]]


def bad_disk(how: str, host: Host) -> Callable[[], object]:
    host.preload("bad_disk", f"BAD_DISK_ROOT={host.data.parent}")
    return host.data.with_suffix(f".{how}").touch


def missing_disk(host: Host) -> Callable[[], object]:
    def strike() -> None:
        host.data.rename(host.data.with_suffix(".gone"))
        host.data.touch()

    return strike


def limited(limit: int, flag: str, most: int, host: Host) -> Callable[[], object]:
    def strike() -> None:
        assert host.daemon
        resource.prlimit(host.daemon.pid, limit, (most, most))
        host.prefix += ["prlimit", f"--{flag}={most}"]

    return strike


def no_threads(host: Host) -> Callable[[], object]:
    subprocess.run(
        ["chown", "-R", OTHER_USER, host.data, host.flag("--identity")], check=True
    )
    host.prefix = [
        "setpriv",
        "--reuid",
        OTHER_USER,
        "--regid",
        OTHER_USER,
        "--clear-groups",
    ]

    def strike() -> None:
        assert host.daemon
        subprocess.run(
            [*host.prefix, "prlimit", f"--pid={host.daemon.pid}", "--nproc=1"],
            check=True,
        )
        host.prefix += ["prlimit", "--nproc=1"]

    return strike


def blocked_log(host: Host) -> Callable[[], object]:
    _never_read, host.log = os.pipe()
    os.write(host.log, bytes(fcntl.fcntl(host.log, fcntl.F_GETPIPE_SZ)))
    return lambda: None


def dead_name_server(host: Host) -> Callable[[], object]:
    host.preload("dead_names", f"DEAD_NAMES_OF={host.name}")
    return lambda: None


def many_snapshots(host: Host) -> Callable[[], object]:
    for number in range(70_000):
        (host.data / f"{host.name}.old.{number}.snapshot").touch()
    return lambda: None


def lost_program(host: Host) -> Callable[[], object]:
    program = host.folder / "doomed"
    os.link(host.argv[0], program)

    def strike() -> None:
        program.unlink()
        host.argv[0] = str(host.folder / "stillpoint")

    host.argv[0] = str(program)
    return strike


SICKNESSES: dict[str, Sickness] = {
    **{
        f"{how} disk": partial(bad_disk, how)
        for how in ("full", "read-only", "hung", "dead")
    },
    "missing disk": missing_disk,
    "no threads": no_threads,
    "64 open files": partial(limited, resource.RLIMIT_NOFILE, "nofile", 64),
    "files of 2 MiB": partial(limited, resource.RLIMIT_FSIZE, "fsize", 2 << 20),
    "blocked log": blocked_log,
    "dead name server": dead_name_server,
    "70,000 snapshots": many_snapshots,
    "lost program": lost_program,
}


def roll(
    folder: Path, hosts: dict[str, Host], is_sick: bool, seed: int
) -> dict[str, Any]:
    def call(line: str, *words: str) -> Any:
        client = [
            f"{folder}/stillpoint",
            "--config",
            f"{folder}/lab/lab.json",
            "--json",
        ]
        command = [*client, *line.split(), *words]
        done = subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=900
        )
        if done.returncode:
            sys.exit(f"`{line}` failed: {done.stderr}")
        return json.loads(done.stdout)

    def fill(host: Host) -> None:
        for number in range(GUESTS_A_HOST):
            call(f"guest create {host.name}-{number} --host {host.name} {GUEST}")

    def patch_on_request() -> None:
        with (folder / "patches").open("r+b", buffering=0) as requests:
            while name := requests.readline().decode().strip():
                threading.Thread(target=hosts[name].patch).start()

    for host in hosts.values():
        host.stop()
    victims = random.Random(seed).sample(
        list(hosts.values()), len(SICKNESSES) * is_sick
    )
    strikes = [
        sicken(host) for sicken, host in zip(SICKNESSES.values(), victims, strict=False)
    ]
    for host in hosts.values():
        host.start()
    wait_until(
        "all are back",
        lambda: all("0x" in it["api"] for it in call("host list")["hosts"]),
    )
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill, hosts.values()))
    before = {guest["id"] for guest in call("guest list")["guests"]}
    for strike in strikes:
        strike()

    os.mkfifo(folder / "patches")
    threading.Thread(target=patch_on_request, daemon=True).start()
    patch = f"echo $STILLPOINT_HOST >{folder}/patches; sleep {PATCH_S}"
    rollout = call(
        f"rollout start {' '.join(hosts)} --max-hosts-down {len(hosts) // 10} -- sh -c",
        patch,
    )
    sums = [call(f"guest checksum {guest}") for guest in before]
    return {
        "seconds": round(rollout["elapsed_s"], 1),
        "hosts_done": sum(host["state"] == "done" for host in rollout["hosts"]),
        "guests_whole": sum(it["running"] == it["memory"] for it in sums),
        "moves": rollout["moved_guests"],
        "aborts": len(call("migration list --state aborted")["migrations"]),
        "flagged": sum(bool(host["problems"]) for host in call("host list")["hosts"]),
    }


def run(program: Path, is_sick: bool, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(prefix="sick-hosts-") as name:
        folder, hosts = Path(name), {}
        copy = shutil.copy(program, folder / "stillpoint")
        flags = [
            "--dir",
            f"{folder}/lab",
            "--hosts",
            str(10 * len(SICKNESSES)),
            "--link",
            LINK,
        ]
        lab = subprocess.Popen(
            [copy, "lab", "up", *flags],
            stderr=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
        )
        cluster = ""
        try:
            wait_until("the lab is up", (folder / "lab/lab.json").exists)
            nodes = json.loads((folder / "lab/lab.json").read_text())["nodes"]
            hosts = {
                it["name"]: Host(it, folder) for it in nodes if it["role"] == "host"
            }
            cluster = next(folder.glob("lab/identity/*/cluster-id")).read_text().strip()
            for path in ("", "lab", "lab/data", "lab/identity"):
                (folder / path).chmod(0o755)
            return roll(folder, hosts, is_sick, seed)
        finally:
            for host in hosts.values():
                if host.daemon:
                    host.stop()
            lab.terminate()
            lab.wait()
            reap = [copy, "lab", "reap", folder / "lab/data", cluster]
            subprocess.run(
                reap, stdin=subprocess.DEVNULL, check=False, user=int(OTHER_USER)
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--runs", type=int, default=3, help="of each kind, in turn")
    parser.add_argument("--seed", type=int, default=1, help="chooses the sick hosts")
    arguments = parser.parse_args()
    times: dict[bool, list[float]] = {False: [], True: []}
    for number in range(arguments.runs):
        for is_sick, seconds in times.items():
            result = run(arguments.program, is_sick, arguments.seed + number)
            seconds.append(result["seconds"])
            print("sick   " if is_sick else "healthy", json.dumps(result), flush=True)
    print(
        f"ratio of the medians: {statistics.median(times[True]) / statistics.median(times[False]):.3f}"
    )


if __name__ == "__main__":
    main()
