"""The faults of the storm of VMs: at random, at the steps of handoffs, and of the whole site."""

import json
import re
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from audit.faults import FREEZES, POWER_CUTS, Faults
from audit.lab import Node
from audit.processes import Handle
from audit.record import Recorder
from audit.steps import STEPS
from audit.vms.actor import Actor
from audit.vms.site import LIBVIRTD, Site


@dataclass(frozen=True)
class Menu:
    weights: dict[str, float]  # By the kind of fault.
    freeze_s: tuple[float, float] = (0.1, 3)
    others_s: tuple[float, float] = (0, 2)


OF_A_HOST = {"kill": 3, "freeze": 2, "freeze_daemon": 2, "partition": 1.5, "power_off": 0.7}
OF_A_COPY = OF_A_HOST | {"freeze_guests": 2, "kill_guest": 1.5}
ANY_TIME = Menu(OF_A_HOST | {"mute": 0.5, "kill_libvirt": 1})
# A brief freeze makes the hosts take a final pause back, and try again.
IN_A_MOVE = Menu(OF_A_COPY | {"freeze": 5, "freeze_daemon": 4}, freeze_s=(0.1, 0.5))
IN_A_TAKEOVER = Menu(OF_A_COPY | {"kill": 5, "kill_libvirt": 4})
OF_THE_CONTROL_PLANE = Menu({"kill": 2, "freeze": 1, "partition": 1})
CHANCE_AT = dict.fromkeys(STEPS, 0.1) | {"copying": 0.02, "sealed": 0.3, "verified": 0.3}
CHANCE_IN_A_TAKEOVER = 0.15


class SiteFaults(Faults):
    """They reach a machine's QEMUs and its libvirt too, and name a VM both by name and by id."""

    STOPS_WITHIN_S = 0.5

    def __init__(self, site: Site, recorder: Recorder) -> None:
        super().__init__(site, recorder)
        self._site = site

    @contextmanager
    def during(self, kind: str, *names: str, guest: str = "") -> Iterator[None]:
        machines = [self._site.machines[name] for name in names if kind == "kill_libvirt"]
        with super().during(kind, *names, guest=guest):
            for machine in machines:
                for daemon in machine.find(LIBVIRTD):
                    daemon.kill()
            yield
            for machine in machines:
                machine.start_libvirt()

    def _halt(self, processes: list[Handle]) -> None:
        # A thread that waits for another of these processes may never show as stopped.
        with suppress(TimeoutError):
            super()._halt(processes)

    def _change_disk(self, kind: str, node: Node, whole_ledger: bool) -> None:
        if kind in POWER_CUTS:
            self._site.empty_runtime_folder(node)
            self._site.machines[node.name].forget_boot()

    def _guests_on(self, hosts: list[Node], guest: str = "") -> list[tuple[str, Handle]]:
        """Here `guest` is the pid of one QEMU."""
        names = [host.name for host in hosts if host.role == "host"]
        machines = [self._site.machines[name] for name in names if not guest]
        found = [(LIBVIRTD, daemon) for machine in machines for daemon in machine.find(LIBVIRTD)]
        for process in self._site.vm_processes():
            if process.host in names and guest in ("", str(process.pid)):
                with suppress(ProcessLookupError):
                    handle = Handle(process.pid)
                    found += [(it, handle) for it in (process.vm, process.guest) if it]
        return found


class Striker(Actor):
    def choose(self, menu: Menu) -> tuple[str, float]:
        (kind,) = self.rng.choices([*menu.weights], [*menu.weights.values()])
        return kind, self.rng.uniform(*(menu.freeze_s if kind in FREEZES else menu.others_s))


class HostNemesis(Striker):
    def turn(self) -> None:
        self.nap(8, 20)
        kind, length_s = self.choose(ANY_TIME)
        host = self.rng.choice(self.site.names("host"))
        with self.stage.host_fault, self.stage.faults.during(kind, host):
            time.sleep(length_s)


class ControlNemesis(Striker):
    def turn(self) -> None:
        self.nap(10, 25)
        kind, length_s = self.choose(OF_THE_CONTROL_PLANE)
        nodes = self.rng.choice((self.site.names("controller"), self.site.ledger_nodes()))
        struck = nodes if self.rng.random() < 0.3 else [self.rng.choice(nodes)]
        with self.stage.control_fault, self.stage.faults.during(kind, *struck):
            time.sleep(length_s)


class Blackout(Actor):
    def turn(self) -> None:
        """Cuts every node's power. The hosts, the controllers and etcd come back in any order."""
        stage, roles = self.stage, ("host", "controller", "ledger")
        groups = {role: ExitStack() for role in roles if self.site.names(role)}
        with stage.host_fault, stage.control_fault:
            for role, group in groups.items():
                kind = "power_off" if role == "host" else "kill"
                group.enter_context(stage.faults.during(kind, *self.site.names(role)))
            for group in self.rng.sample([*groups.values()], len(groups)):
                time.sleep(self.rng.uniform(0, 2))
                group.close()


class Ambusher(Striker):
    def strike(self, menu: Menu, step: str, vm: str, host: str, then: Callable[[], None]) -> None:
        """Does nothing during another fault of a host. `then` runs once the fault has landed."""
        if self.stage.over.is_set() or not self.stage.host_fault.acquire(blocking=False):
            return
        try:
            kind, length_s = self.choose(menu)
            found = self.site.vm_processes()
            copies = [str(it.pid) for it in found if it.is_qemu and (it.vm, it.host) == (vm, host)]
            if kind == "kill_guest" and not copies:
                return
            self.expect("faults strike at steps", f"{kind} of {host} at {step}", True, vm)
            with self.stage.faults.during(kind, host, guest=self.rng.choice(copies or [""])):
                then()
                time.sleep(length_s)
        finally:
            self.stage.host_fault.release()


class MoveAmbusher(Ambusher):
    """Hears of every step of a move, where the host waits until the connection closes."""

    def play(self) -> None:
        with socket.socket(socket.AF_UNIX) as server:
            server.bind("\0" + self.site.step_socket)
            server.listen(128)
            server.settimeout(0.2)
            while not self.stage.over.is_set():
                with suppress(TimeoutError):
                    host, _ = server.accept()
                    self.stage.start([partial(self._serve, host)])

    def _serve(self, host: socket.socket) -> None:
        with host:
            with host.makefile("rb") as stream:
                report = stream.read()
            if not report:  # Its daemon has just been killed.
                return
            step, about = json.loads(report)
            vm = about["guest"]["name"]
            hosts = sorted({it.host for it in self.site.vm_processes() if it.vm == vm})
            if hosts and self.rng.random() < CHANCE_AT[step]:
                self.strike(IN_A_MOVE, step, vm, self.rng.choice(hosts), host.close)


class TakeoverAmbusher(Ambusher):
    """A takeover or a return waits at no step, so this strikes just after one has been logged."""

    def play(self) -> None:
        with ExitStack() as files:
            logs = {
                host: files.enter_context((self.site.folder / f"logs/{host}.log").open("rb"))
                for host in self.site.machines
            }
            latest: dict[bytes, bytes] = {}
            while not self.stage.over.wait(0.003):
                for host, log in logs.items():
                    for vm, step in re.findall(rb'guest="(\S+)" step=(\w+)', log.read()):
                        if latest.get(vm) != step and self.rng.random() < CHANCE_IN_A_TAKEOVER:
                            aim = IN_A_TAKEOVER, step.decode(), vm.decode(), host
                            self.stage.start([partial(self.strike, *aim, lambda: None)])
                        latest[vm] = step
