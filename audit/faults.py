"""Breaks nodes from outside, with signals and by replacing their data folders."""

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.lab import Lab, Node
from audit.processes import Handle, children_of, guest_processes, handle_of
from audit.record import Expectation, Fault, Recorder

FREEZES = ("freeze", "freeze_daemon", "freeze_guests")
KILLS = ("kill", "power_off", "empty_disk", "old_disk")


class Faults:
    def __init__(self, lab: Lab, recorder: Recorder) -> None:
        self.lab = lab
        self._recorder = recorder

    @contextmanager
    def during(self, kind: str, *names: str) -> Iterator[None]:
        """Keeps the nodes broken for the length of the block."""
        nodes = [self.lab.nodes[name] for name in names]
        whole_ledger = list(names) == (self.lab.names("ledger") or self.lab.names("controller"))
        began = time.monotonic()
        self.expect_alive(*names)
        stopped = [] if kind == "freeze_guests" else [node.process for node in nodes]
        stop(stopped)
        stopped += [etcd for it in nodes if it.role == "ledger" for etcd in children_of(it.process)]
        guests = self._guests_on(names) if kind in ("freeze", "freeze_guests", "power_off") else []
        stopped += [handle for _, handle in guests]
        stop(stopped)
        if kind in KILLS:
            for process in stopped:
                process.kill()
        if kind == "power_off":
            # One that the daemon had only forked did not look like a guest yet.
            for guest, handle in self._guests_on(names):
                handle.kill()
                guests.append((guest, handle))
        struck = time.monotonic()
        try:
            for node in nodes:
                self._change_disk(kind, node)
                if whole_ledger and kind == "empty_disk":
                    # docs/deployment.md: without this, members wait for a majority that has disks.
                    identity = Path(node.argv[node.argv.index("--identity") + 1])
                    (identity / "etcd-formed").unlink(missing_ok=True)
            yield
        finally:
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
                    time.monotonic(),
                    killed_guests=[guest for guest, _ in guests if kind == "power_off"],
                    ledger_forgot=whole_ledger and kind in ("empty_disk", "old_disk"),
                )
            )

    def expect_alive(self, *names: str) -> None:
        for name in names:
            alive, now = not self.lab.nodes[name].process.has_ended(), time.monotonic()
            self._recorder.add(Expectation("no node ends by itself", name, alive, now, ""))

    def keep_disk(self, node: Node) -> None:
        """Copies the disk of a node that is not running, for a later `old_disk`."""
        replace_folder(self._old_disk(node), node.data_dir)

    def _old_disk(self, node: Node) -> Path:
        return self.lab.folder.parent / "old-disks" / node.name

    def _change_disk(self, kind: str, node: Node) -> None:
        if kind == "kill":
            self.keep_disk(node)
        elif kind == "empty_disk":
            shutil.rmtree(node.data_dir, ignore_errors=True)
        elif kind == "old_disk":
            replace_folder(node.data_dir, self._old_disk(node))

    def _guests_on(self, hosts: tuple[str, ...]) -> list[tuple[str, Handle]]:
        return [
            (process.guest, handle)
            for process in guest_processes(self.lab.cluster)
            if process.host in hosts and (handle := handle_of(process))
        ]


def stop(processes: list[Handle]) -> None:
    for process in processes:
        process.send(signal.SIGSTOP)
    for process in processes:
        process.wait_until_stopped()


def replace_folder(target: Path, source: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        shutil.copytree(source, target)
