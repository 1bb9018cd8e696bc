"""Breaks nodes from outside: with signals, by replacing their folders, and by dropping packets."""

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from audit import network
from audit.lab import Lab, Node
from audit.processes import Handle, children_of, guest_processes, handle_of
from audit.record import Expectation, Fault, Recorder

FREEZES = ("freeze", "freeze_daemon", "freeze_guests")
POWER_CUTS = ("power_off", "reimage")
DISK_LOSSES = ("empty_disk", "old_disk", "reimage")
KILLS = ("kill", "empty_disk", "old_disk", *POWER_CUTS)  # Of the daemon.
STOPS_DAEMON = ("freeze", "freeze_daemon", *KILLS)
PROCESS_FAULTS = ("kill_guest", "freeze_guest")
PARTITIONS = ("partition", "mute", "deafen")
CUTS = (*PARTITIONS, "cut_path", "cut_ledger")
DEADLY = ("kill_guest", *POWER_CUTS)  # To guests.


class Faults:
    STOPS_WITHIN_S = 30.0

    def __init__(self, lab: Lab, recorder: Recorder) -> None:
        self.lab = lab
        self._recorder = recorder

    def can(self, kind: str) -> bool:
        return kind not in CUTS or network.is_isolated()

    @contextmanager
    def during(self, kind: str, *names: str, guest: str = "") -> Iterator[None]:
        """Keeps the nodes broken for the length of the block. `guest` spares all other guests."""
        nodes = [self.lab.nodes[name] for name in names]
        whole_ledger = sorted(names) == self.lab.ledger_nodes()
        began = time.monotonic()
        if kind not in CUTS:  # The other end of a path may have a fault of its own.
            self.expect_alive(*names)
        stopped, guests = self._stop(kind, nodes, guest)
        with ExitStack() as cuts:
            # A machine without power resets no connection.
            if kind in CUTS or (kind in POWER_CUTS and network.is_isolated()):
                cuts.enter_context(network.dropping(self._paths(kind, nodes)))
            if kind in (*KILLS, *DEADLY):
                for process in stopped:
                    process.kill()
            if kind in POWER_CUTS:
                # One that the daemon had only forked did not look like a guest yet.
                for forked, handle in self._guests_on(nodes):
                    handle.kill()
                    guests.append((forked, handle))
            struck = time.monotonic()
            try:
                for node in nodes:
                    self._change_disk(kind, node, whole_ledger)
                yield
            finally:
                healing = time.monotonic()
                cuts.close()
                if kind in KILLS:
                    for node in nodes:
                        self.lab.restart(node)
                for process in stopped:
                    process.send(signal.SIGCONT)
                self._recorder.add(
                    Fault(
                        kind,
                        nodes[0].role,
                        list(names),
                        began,
                        struck,
                        healing,
                        time.monotonic(),
                        killed_guests=[victim for victim, _ in guests if kind in DEADLY],
                        frozen_guests=[victim for victim, _ in guests if kind not in DEADLY],
                        ledger_forgot=whole_ledger and kind in DISK_LOSSES,
                        has_spare=self._has_spare(nodes[0].role, names),
                    )
                )

    def expect_alive(self, *names: str) -> None:
        for name in names:
            alive, now = not self.lab.nodes[name].process.has_ended(), time.monotonic()
            self._recorder.add(Expectation("no node ends by itself", name, alive, now, ""))

    def keep_disks(self, *names: str) -> None:
        """Copies the nodes' disks as of one instant, for a later `old_disk`."""
        with self.during("freeze_daemon", *names):
            for name in names:
                replace_folder(self._old_disk(name), self.lab.nodes[name].data_dir)

    def _has_spare(self, role: str, struck: tuple[str, ...]) -> bool:
        peers = self.lab.names(role)
        needed = len(peers) // 2 + 1 if role == "ledger" else 1
        return role != "host" and len({*peers} - {*struck}) >= needed

    def _stop(
        self, kind: str, nodes: list[Node], guest: str
    ) -> tuple[list[Handle], list[tuple[str, Handle]]]:
        """Returns every process that it stopped, and the guests' among them."""
        stopped = []
        if kind in STOPS_DAEMON:
            stopped = [node.process for node in nodes]
            self._halt(stopped)
            for node in nodes:
                stopped += children_of(node.process) if node.role == "ledger" else []
        guests = []
        if kind in ("freeze", "freeze_guests", *PROCESS_FAULTS, *POWER_CUTS):
            guests = self._guests_on(nodes, guest if kind in PROCESS_FAULTS else "")
        stopped += [handle for _, handle in guests]
        self._halt(stopped)
        return stopped, guests

    def _halt(self, processes: list[Handle]) -> None:
        for process in processes:
            process.send(signal.SIGSTOP)
        for process in processes:
            process.wait_until_stopped(self.STOPS_WITHIN_S)

    def _paths(self, kind: str, nodes: list[Node]) -> list[tuple[str, str]]:
        if kind == "cut_path":
            nodes, others = nodes[:1], nodes[1:]
        elif kind == "cut_ledger":
            others = [self.lab.nodes[name] for name in self.lab.names("ledger")]
        else:
            others = [node for node in self.lab.nodes.values() if node not in nodes]
        sent = [(node.address, other.address) for node in nodes for other in others]
        received = [(receiver, sender) for sender, receiver in sent]
        return {"mute": sent, "deafen": received}.get(kind, sent + received)

    def _old_disk(self, name: str) -> Path:
        return self.lab.folder.parent / "old-disks" / name

    def _change_disk(self, kind: str, node: Node, whole_ledger: bool) -> None:
        # etcd's copies stay of one age: a majority of different stores needs an operator.
        if kind == "kill" and (node.role != "ledger" or whole_ledger):
            replace_folder(self._old_disk(node.name), node.data_dir)
        elif kind in ("empty_disk", "reimage"):
            shutil.rmtree(node.data_dir, ignore_errors=True)
        elif kind == "old_disk":
            replace_folder(node.data_dir, self._old_disk(node.name))
        if kind in POWER_CUTS:
            self.lab.empty_runtime_folder(node)
        if whole_ledger and kind == "empty_disk":
            # docs/etcd.md: without this, members wait for a majority that has disks.
            (Path(node.option("--identity")) / "etcd-formed").unlink(missing_ok=True)

    def _guests_on(self, hosts: list[Node], guest: str = "") -> list[tuple[str, Handle]]:
        return [
            (process.guest, handle)
            for process in guest_processes(self.lab.cluster)
            if any(process.host == host.name for host in hosts) and guest in ("", process.guest)
            if (handle := handle_of(process))
        ]


def replace_folder(target: Path, source: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        shutil.copytree(source, target)
