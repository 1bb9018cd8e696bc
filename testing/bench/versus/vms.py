"""Linux VMs on a Stillpoint lab."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import system
from .cases import Figures, Load, Move
from .cpu import Meter
from .lab import Api, lab_up
from .linux import BUILT, Linux
from .stillpoint import link_of
from .work import Work

Json = dict[str, Any]


class Fleet:
    """Any thread may call it."""

    def __init__(self, lab: Json, folder: Path) -> None:
        self.lab, self.folder, self._own = lab, folder, threading.local()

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
        return self.define(Linux(self.folder, name, load, address), **more)

    def define(self, guest: Linux, **more: object) -> Linux:
        """On the first host. `more` are keys of the VM's definition."""
        name, load = guest.name, guest.load
        disks: list[Json] = [{"path": str(guest.disk)}]
        if guest.clone:
            clone, base = map(str, guest.clone)
            disks += [{"path": clone, "format": "qcow2", "backing": [{"path": base}]}]
        vm = {
            "kernel": str(guest.built / "vmlinuz"),
            "initrd": str(guest.built / "initrd"),
            "cmdline": guest.cmdline,
            "disks": disks,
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


class Host:
    """Whichever of a lab's two hosts has these guests."""

    def __init__(self, vms: Fleet, guests: Sequence[Linux]) -> None:
        self._vms, self.guests = vms, guests
        self._epochs: list[int] = []
        for guest in guests:
            # QEMU's side has no other.
            vms.define(guest, accelerator="tcg")

    def pause(self) -> None:
        holds = [self._vms.command(it, "pause", ttl="1h") for it in self.guests]
        self._epochs = [hold["epoch"] for hold in holds]

    def resume(self) -> None:
        for guest, epoch in zip(self.guests, self._epochs, strict=True):
            self._vms.command(guest, "resume", epoch=epoch)

    def set_link(self, move: Move) -> None:
        for host in ("host-0", "host-1"):
            self._vms.call("PATCH", f"hosts/{host}", {"link": link_of(move)})

    def empty(self, move: Move, per_host: int | None = None) -> Figures:
        """By a drain, whose end waits for every check of the moves."""
        vms, earlier = self._vms, self._attempts()
        host = vms.show(self.guests[0])["host"]
        order = {"hosts": [host], "per_host": per_host}
        system.warm_memory(2 * move.memory_bytes)
        work = Work(self.guests[0]) if move.out_writes_link else None
        cpu = Meter(lambda: [vms.lab["own_pid"]])
        sent, began = system.loopback_bytes(), time.monotonic()
        drain = f"drains/{vms.call('POST', 'drains', order)['id']}"
        system.wait_until(
            "the host is safe to reboot",
            lambda: vms.call("GET", drain)["state"] == "done",
            3 * move.deadline_s,
            every_s=0.01,
        )
        seconds, sent = time.monotonic() - began, system.loopback_bytes() - sent
        costs = {"cpu_s": cpu.stop()}
        costs |= {"work_lost_s": work.lost_s()} if work else {}
        ended = [vms.outcome(attempt) for attempt in self._attempts() - earlier]
        vms.call("POST", f"hosts/{host}/uncordon", {})
        for guest in self.guests:
            guest.check_is_whole()
        blackouts = [it["blackout_ms"] for it in ended if it["outcome"] == "committed"]
        costs["aborted"] = len(ended) - len(blackouts)
        return move.vm_figures(seconds, blackouts, sent) | costs

    def _attempts(self) -> set[str]:
        return {it["id"] for it in self._vms.call("GET", "migrations")["migrations"]}


def measure_move(
    program: Path, move: Move, folder: Path, per_host: int | None = None
) -> Figures:
    with fleet(program, folder, 2, f"--link={link_of(move)}") as vms:
        guests = [Linux(vms.folder, f"vm{n}", move.load) for n in range(move.guests)]
        host = Host(vms, guests)
        for guest in guests:
            guest.wait_for("boots", 1)
        return host.empty(move, per_host)
