"""Linux VMs on a Stillpoint lab."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import system
from .cases import DEADLINE_S, Figures, Load, Move
from .cpu import Meter
from .lab import Api, lab_up
from .linux import BUILT, Linux
from .stillpoint import link_of
from .work import Work

Json = dict[str, Any]


class Fleet:
    """Any thread may call it."""

    def __init__(self, lab: Json, folder: Path) -> None:
        self.lab, self._folder, self._own = lab, folder, threading.local()

    def call(self, method: str, path: str, body: Json | None = None) -> Any:
        # The server closes a connection that has been idle for long.
        if time.monotonic() > getattr(self._own, "good_until", 0):
            self._own.api = Api(self.lab["api"][0], self.lab)
        self._own.good_until = time.monotonic() + 5
        return self._own.api.call(method, f"/v1/{path}", body)

    def show(self, guest: Linux) -> Json:
        return dict(self.call("GET", f"guests/{guest.name}"))

    def command(self, guest: Linux, verb: str, **body: object) -> Json:
        return dict(self.call("POST", f"guests/{guest.name}/{verb}", body))

    def create(self, name: str, load: Load, address: str = "", **more: object) -> Linux:
        return self.define(Linux(self._folder, name, load, address), **more)

    def define(self, guest: Linux, **more: object) -> Linux:
        """On the first host. `more` are keys of the VM's definition."""
        name, load = guest.name, guest.load
        vm = {
            "kernel": str(BUILT / "vmlinuz"),
            "initrd": str(BUILT / "initrd"),
            "cmdline": guest.cmdline,
            "disks": [{"path": str(guest.disk)}],
            "serial_log": str(guest.console),
        }
        size = {"vcpus": load.vcpus, "memory": f"{load.memory_mib}MiB"}
        new = {"name": name, "host": "host-0", "machine": "qemu", "vm": vm | more}
        self.call("POST", "guests", new | size)
        return guest

    def start_move(self, guest: Linux, **options: object) -> str:
        move = self.call("POST", "migrations", {"guest": guest.name, **options})
        return str(move["id"])

    def outcome(self, migration: str, every_s: float = 0.01) -> Json:
        """Waits until it is known where the guest has landed."""
        while True:
            move: Json = self.call("GET", f"migrations/{migration}")
            if move["landed"] and move["phase"] == "done":
                return move
            time.sleep(every_s)


@contextmanager
def fleet(program: Path, folder: Path, hosts: int, *flags: str) -> Iterator[Fleet]:
    disks = folder / "vms"
    disks.mkdir()
    folders = [f"--vm-folder={path}" for path in (BUILT, disks)]
    with lab_up(program, folder, hosts, *folders, *flags) as lab:
        yield Fleet(lab, disks)


def measure_move(
    program: Path, move: Move, folder: Path, per_host: int | None = None
) -> Figures:
    """A drain, or one attempt for a single guest."""
    with fleet(program, folder, 2, f"--link={link_of(move)}") as vms:
        guests = [vms.create(f"vm{n}", move.load) for n in range(move.guests)]
        for guest in guests:
            guest.wait_for("boots", 1)
        system.warm_memory(2 * move.memory_bytes)
        work = Work(guests[0]) if move.out_writes_link else None
        cpu, sent, began = Meter(), system.loopback_bytes(), time.monotonic()
        if move.guests == 1:
            vms.outcome(vms.start_move(guests[0], deadline=f"{DEADLINE_S}s"))
        else:
            order = {"hosts": ["host-0"], "per_host": per_host}
            drain = f"drains/{vms.call('POST', 'drains', order)['id']}"
            system.wait_until(
                "the host is safe to reboot",
                lambda: vms.call("GET", drain)["state"] == "done",
                every_s=0.01,
            )
        seconds, sent = time.monotonic() - began, system.loopback_bytes() - sent
        costs = {"cpu_s": cpu.stop()}
        costs |= {"work_lost_s": work.lost_s()} if work else {}
        attempts = vms.call("GET", "migrations")["migrations"]
        ended = [vms.outcome(attempt["id"]) for attempt in attempts]
        for guest in guests:
            guest.check_is_whole()
    moved = [one for one in ended if one["outcome"] == "committed"]
    return move.vm_figures(seconds, [one["blackout_ms"] for one in moved], sent) | costs
