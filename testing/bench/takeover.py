#!/usr/bin/env python3
"""Takes running domains over from real libvirts, and gives them back. Run it as root.

    testing/bench/takeover.py --program target/release/stillpoint

It exits with 0 only if all of these hold:

  trips   Five stock domains go in, move twice, and go back on another host. Each keeps its boot
          id, its devices and its battery clock. A client's connection stays open, and waits at
          most 500 ms. Afterwards virsh reboots each.
  night   One rollout takes 20 such domains over on five hosts, and patches those, unattended.
  faults  Each party dies at each step, and the VM ends with one owner. This runs cargo-nextest.
"""

import argparse
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from itertools import dropwhile, pairwise
from pathlib import Path

from versus import system
from versus.cases import Load
from versus.libvirt import TESTING, Machine, Site, site
from versus.linux import Linux, parse_status

KINDS = ["q35", "nova", "scsi", "uefi", "paused"]
LOSSES = "--accept-loss display,devices"
LONGEST_WAIT_MS = 500
# It stands while a guest is paused here.
CLOCK_SLACK_S = 60
PORT = 7000


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise RuntimeError(complaint)


class Client:
    """Asks a guest 200 times a second, on one connection."""

    def __init__(self, guest: Linux) -> None:
        address = guest.address.partition("/")[0], PORT
        self._connection = socket.create_connection(address, 120)
        self._answers, self._name = self._connection.makefile("rb"), guest.name
        self._writes, self.longest_ms = 0, 0.0
        self.ask()

    def ask(self) -> None:
        began = time.monotonic()
        self._connection.sendall(b"\n")
        status = parse_status(self._answers.readline())
        self.longest_ms = max(self.longest_ms, 1000 * (time.monotonic() - began))
        require(status, f"{self._name} closed its connection")
        is_whole = (status["boots"], status["errors"]) == (1, 0)
        require(
            is_whole and status["writes"] >= self._writes, f"{self._name}: {status}"
        )
        self._writes = status["writes"]

    @contextmanager
    def asking(self) -> Iterator[None]:
        """Leaves the longest wait of that time."""
        over, failures = threading.Event(), list[Exception]()

        def keep_asking() -> None:
            try:
                while not over.wait(0.005):
                    self.ask()
            except (OSError, RuntimeError) as failure:
                failures.append(failure)

        self.longest_ms, thread = 0, threading.Thread(target=keep_asking, daemon=True)
        thread.start()
        yield
        # A network that has not learnt of the change shows a moment later.
        time.sleep(1)
        over.set()
        thread.join()
        require(not failures, f"{self._name}'s client failed: {failures}")


def boot(place: Site, machine: Machine, number: int, memory_mib: int) -> Linux:
    kind = KINDS[number % len(KINDS)]
    load = Load(memory_mib, 2, fill=0.5, dirty_mib_s=2, is_linux=True)
    guest = Linux(place.vms, f"{kind}-{number}", load, f"10.0.1.{number + 1}/16")
    place.start(machine, guest, "q35" if kind == "paused" else kind)
    return guest


def is_paused(guest: Linux) -> bool:
    return guest.name.startswith("paused")


def identity(place: Site, guest: Linux, libvirts: Machine | None) -> str:
    seconds = place.ask(guest, "busybox cat /sys/class/rtc/rtc0/since_epoch", libvirts)
    behind = time.time() - int(seconds)
    require(
        abs(behind) < CLOCK_SLACK_S, f"{guest.name}'s clock is {behind:.0f} s behind"
    )
    return place.ask(
        guest, "busybox cat /proc/sys/kernel/random/boot_id; /inventory", libvirts
    )


def require_alike(guest: Linux, now: str, before: str) -> None:
    differing = set(now.splitlines()) ^ set(before.splitlines())
    require(
        now == before, f"{guest.name} sees other hardware or another boot: {differing}"
    )


def pause_of(place: Site, machine: Machine, guest: Linux) -> str:
    """How long each step of its import took, from the freeze on, as the host has logged them."""
    log = (place.folder / f"{machine.name}.log").read_text()
    lines = re.findall(rf'^(\S+) .* guest="{guest.name}" step=(\w+)', log, re.MULTILINE)
    steps = [(datetime.fromisoformat(at), step) for at, step in lines]
    steps = list(dropwhile(lambda it: it[1] != "Freeze", steps))
    return " ".join(
        f"{step} {1000 * (end - began).total_seconds():.0f}"
        for (began, step), (end, _) in pairwise(steps)
    )


def trip(place: Site, machines: list[Machine], guest: Linux) -> float:
    """Returns the client's longest wait."""
    name, first, last = guest.name, machines[0], machines[-1]
    guest.wait_for("writes", 100)
    seen, client, waits = identity(place, guest, first), Client(guest), {}
    steps = {"in": f"guest import --live {name} --host {first.name} {LOSSES}"}
    steps |= {f"to {it.name}": f"migrate {name} --to {it.name}" for it in machines[1:]}
    steps["back"] = f"guest export --live {name}"
    if is_paused(guest):
        first.virsh("suspend", name)
        still = guest.status()
        for command in steps.values():
            place.cli(command)
        has_stood = (last.virsh("domstate", name), guest.status()) == ("paused", still)
        require(has_stood, f"{name} has not stayed paused")
        last.virsh("resume", name)
    else:
        for step, command in steps.items():
            if step == "back":
                require_alike(guest, identity(place, guest, None), seen)
            with client.asking():
                place.cli(command)
            waits[step] = client.longest_ms
    client.ask()
    require(name not in first.domains(), f"{first.name} still has {name}")
    require(not place.api.call("GET", "guests")["guests"], f"{name} is still listed")
    require_alike(guest, identity(place, guest, last), seen)
    guest.check_is_whole()

    last.virsh("reset", name)
    guest.wait_for("boots", 2)
    last.virsh("destroy", name)
    last.virsh("start", name)
    guest.wait_for("boots", 3)
    hardware = [it.partition("\n")[2] for it in (identity(place, guest, last), seen)]
    require_alike(guest, *hardware)
    last.virsh("destroy", name)
    shown = ", ".join(f"{step} {wait:.0f} ms" for step, wait in waits.items())
    print(
        f"{name}: {shown or 'it stayed paused'}; {pause_of(place, first, guest)}",
        flush=True,
    )
    return max(waits.values(), default=0)


def trips(options: argparse.Namespace, folder: Path) -> None:
    with site(options.program, folder, 3) as (place, machines):
        numbers = map(KINDS.index, options.kind or KINDS)
        guests = (boot(place, machines[0], it, options.memory_mib) for it in numbers)
        longest_ms = max(trip(place, machines, guest) for guest in guests)
    print(f"the longest wait was {longest_ms:.0f} ms")
    require(longest_ms <= LONGEST_WAIT_MS, f"that is over {LONGEST_WAIT_MS} ms")


def night(options: argparse.Namespace, folder: Path) -> None:
    with site(options.program, folder, 5) as (place, machines):
        homes = [machines[number * 5 // options.vms] for number in range(options.vms)]
        guests = [boot(place, it, n, options.memory_mib) for n, it in enumerate(homes)]
        for guest in guests:
            guest.wait_for("writes", 100)
        clients = [Client(guest) for guest in guests]
        for guest, home in zip(guests, homes, strict=True):
            if is_paused(guest):
                home.virsh("suspend", guest.name)
        names, began = [machine.name for machine in machines], time.monotonic()
        patch = f"echo $STILLPOINT_HOST >>{folder}/patched"
        place.cli(f"rollout start --import {LOSSES}", *names, "--", "sh", "-c", patch)
        took_s = time.monotonic() - began
        patched = sorted((folder / "patched").read_text().split())
        require(patched == names, f"only {patched} were patched")
        require(not any(it.domains() for it in machines), "libvirt still has a domain")
        for guest, client in zip(guests, clients, strict=True):
            shown = place.api.show(guest)
            state = "paused" if is_paused(guest) else "running"
            require(shown["state"] == state, f"{guest.name} is {shown['state']}")
            for hold in shown["holds"]:
                place.api.command(guest, "resume", epoch=hold["epoch"])
            client.ask()
            guest.check_is_whole()
    print(f"{len(guests)} VMs were taken over and five hosts patched in {took_s:.0f} s")


def faults(_options: argparse.Namespace, _folder: Path) -> None:
    command = (
        "cargo nextest run --workspace --all-features --test cluster --run-ignored all"
    )
    tests = [*command.split(), "-E", "test(libvirt::faults)"]
    require(not subprocess.call(tests, cwd=TESTING.parent), "a fault broke the promise")


def main() -> None:
    parts = {part.__name__: part for part in (trips, night, faults)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument(
        "--only", action="append", choices=parts, help="by default, all"
    )
    parser.add_argument("--kind", action="append", choices=KINDS, help="of the trips")
    parser.add_argument("--vms", type=int, default=20, help="in the night")
    parser.add_argument("--memory-mib", type=int, default=256, help="of each VM")
    options = parser.parse_args()
    chosen = options.only or list(parts)
    # Each gets a network of its own.
    if len(chosen) > 1:
        own = [sys.executable, __file__, "--program", options.program]
        sizes = [f"--vms={options.vms}", f"--memory-mib={options.memory_mib}"]
        sizes += [f"--kind={kind}" for kind in options.kind or []]
        codes = [subprocess.call([*own, *sizes, "--only", part]) for part in chosen]
        sys.exit(any(codes))
    if chosen != ["faults"]:
        system.enter_private_network()
    with tempfile.TemporaryDirectory(prefix="takeover-") as folder:
        try:
            parts[chosen[0]](options, Path(folder))
        except BaseException:
            for log in sorted(Path(folder).glob("*.log")):
                print(f"-- {log.name}", *log.read_text().splitlines()[-8:], sep="\n")
            raise


if __name__ == "__main__":
    main()
