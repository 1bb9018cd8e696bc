"""Finds a lab's processes in /proc, and signals them without trusting that a pid stays theirs."""

import os
import select
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple


class GuestProcess(NamedTuple):
    """From a command line of the form `PROGRAM guest-process CLUSTER HOST NAME ID ...`."""

    pid: int
    host: str
    guest: str


class Handle:
    """One process, even after its pid has gone to another."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._fd = os.pidfd_open(pid)

    def send(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._fd, number)

    def has_ended(self, within_s: float = 0) -> bool:
        poll = select.poll()
        poll.register(self._fd, select.POLLIN)
        return bool(poll.poll(within_s * 1000))

    def wait_until_stopped(self, within_s: float = 30) -> None:
        """SIGSTOP reaches one thread first, and the others can still answer a call meanwhile."""
        deadline = time.monotonic() + within_s
        while not self.has_ended() and not thread_states(self.pid) <= {b"T", b"Z"}:
            if time.monotonic() > deadline:
                raise TimeoutError(f"a stopped process still runs after {within_s} s")
            time.sleep(0.002)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        if not self.has_ended(within_s=30):
            raise TimeoutError("a killed process is still there after 30 s")

    def __del__(self) -> None:
        with suppress(AttributeError):
            os.close(self._fd)


def command_line(pid: int) -> list[str]:
    """Empty for a process that has ended."""
    try:
        with open(f"/proc/{pid}/cmdline", "rb", buffering=0) as file:
            return os.fsdecode(file.read(16384)).split("\0")[:-1]
    except OSError:
        return []


def command_lines() -> Iterator[tuple[int, list[str]]]:
    for entry in os.listdir("/proc"):
        if entry.isdigit():
            yield int(entry), command_line(int(entry))


def guest_processes(cluster: str) -> list[GuestProcess]:
    return [
        GuestProcess(pid, words[3], words[5])
        for pid, words in command_lines()
        if words[1:3] == ["guest-process", cluster] and len(words) > 5
    ]


def moving_guests(cluster: str) -> list[list[GuestProcess]]:
    """The processes of each guest that has some on two hosts."""
    by_guest: dict[str, dict[str, GuestProcess]] = {}
    for process in guest_processes(cluster):
        by_guest.setdefault(process.guest, {})[process.host] = process
    return [list(copies.values()) for copies in by_guest.values() if len(copies) > 1]


def handle_of(process: GuestProcess) -> Handle | None:
    try:
        handle = Handle(process.pid)
    except OSError:
        return None
    return handle if process.guest in command_line(process.pid) else None


def children_of(parent: Handle) -> list[Handle]:
    """The parent must be stopped, so that none of their pids goes to another."""
    children = []
    with suppress(OSError):
        for task in Path(f"/proc/{parent.pid}/task").iterdir():
            children += [Handle(int(pid)) for pid in (task / "children").read_text().split()]
    return children


def open_files(pid: int) -> set[Path]:
    files = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            files.add(link.readlink())
    return files


def thread_states(pid: int) -> set[bytes]:
    states = set()
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                states.add((task / "stat").read_bytes().rpartition(b")")[2].split()[0])
    return states


def vcpu_times_ns(pid: int) -> dict[int, int]:
    """The CPU time of each thread named `vcpu-N`, or `CPU N/TCG` as QEMU has it."""
    times = {}
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            if (task / "comm").read_bytes().startswith((b"vcpu-", b"CPU ")):
                times[int(task.name)] = int((task / "schedstat").read_bytes().split()[0])
    return times
