"""The record of a run: JSON lines, with every time on the machine's monotonic clock."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, get_args

Json = dict[str, Any]
VERSION = 3
# How long a call with an unknown outcome may still take effect, behind a freeze or a cut.
STRAGGLING_S = 10.0


@dataclass(frozen=True)
class Call:
    """One delivery of a request, and what came back."""

    verb: str
    subject: str  # A guest's id, a host's name, or a migration's or drain's id.
    via: str
    body: Json
    sent: float
    done: float
    took: float  # By the kernel's clock, so that a starved client blames nobody.
    status: int  # 0 if no answer came.
    content_type: str
    reply: Json
    bearer: str  # The token, or "" for the lab's own.

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    @property
    def code(self) -> str:
        return str(self.reply.get("code", ""))

    @property
    def request_id(self) -> str:
        return str(self.body.get("request_id", ""))

    @property
    def unknown(self) -> bool:
        """Whether the call may or may not have acted."""
        return self.status == 0 or self.code == "unreachable"

    def may_act_after(self, time: float) -> bool:
        return self.done + (STRAGGLING_S if self.unknown else 0) > time

    @property
    def final(self) -> bool:
        """Whether this is the command's answer, and not a passing or routing failure."""
        passing = self.unknown or self.reply.get("retryable")
        return not (passing or self.is_refused_as_lost or self.code in ("not_here", "not_found"))

    @property
    def is_refused_as_lost(self) -> bool:
        """A stop that a lost guest may have served gets `too_old`, since a recovery keeps it."""
        is_stop = self.verb in ("suspend", "shutdown") and self.code == "too_old"
        return self.code == "lost" or (is_stop and " is lost: " in self.reply["detail"])


@dataclass(frozen=True)
class Fault:
    kind: str
    role: str
    nodes: list[str]
    began: float
    struck: float  # The fault was in full force from here,
    healing: float  # until here.
    ended: float
    killed_guests: list[str]
    frozen_guests: list[str]
    ledger_forgot: bool
    has_spare: bool  # Another controller, or a majority of etcd's members, was left alone.


@dataclass(frozen=True)
class Copy:
    """A guest's process, which /proc showed at both of these times."""

    guest: str
    host: str
    pid: int
    first_seen: float
    last_seen: float


@dataclass(frozen=True)
class Rivalry:
    """One window in which a guest had several processes, and the vCPU threads that got a core."""

    guest: str
    window: int
    at: float
    busy: list[list[int]]  # Each as its pid and its own id.


@dataclass(frozen=True)
class Run:
    """From the first step of one process to its last, by its vCPUs' own record."""

    guest: str
    host: str
    pid: int
    first_ns: int
    last_ns: int


@dataclass(frozen=True)
class Expectation:
    """What a drill expected of a situation that it had set up, and whether that came true."""

    promise: str
    what: str
    met: bool
    at: float
    seen: str


@dataclass(frozen=True)
class Ambush:
    """Faults that struck while a migration was held at a step."""

    guest: str
    migration: str
    step: str
    source_fault: str  # "" for none.
    destination_fault: str
    began: float
    settled: float  # Everything had healed, and the guest had been released or was gone.
    ready_s: float = 0.0  # From the step `verified` until the migration was let go.


@dataclass(frozen=True)
class Rest:
    """A time for which a VM's owner had it paused or shut down, under either manager."""

    vm: str
    kind: str  # "pause" or "shutdown".
    asked: float
    began: float  # It was acknowledged from here, which is infinite if it never was,
    until: float  # until the first call to end it.
    over: float  # The VM had answered again.
    in_libvirt: bool  # For some of that time.


@dataclass(frozen=True)
class Owners:
    """Who had a VM, once that had settled or its owner had waited in vain."""

    vm: str
    at: float
    guests: list[str]  # Their ids.
    domains: list[str]  # Their hosts.
    after: str  # "import" or "export", if it follows the answer to one.


Event = Call | Fault | Copy | Rivalry | Run | Expectation | Ambush | Rest | Owners
KINDS = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    """Appends each event in one write, so threads and forked processes can share it."""

    def __init__(self, path: Path) -> None:
        path.write_text(json.dumps({"version": VERSION}) + "\n", encoding="utf-8")
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND)

    def add(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, vars(event)]) + "\n"
        os.write(self._file, line.encode())


def load(path: Path) -> list[Event]:
    with path.open(encoding="utf-8") as lines:
        if json.loads(lines.readline()) != {"version": VERSION}:
            raise ValueError(f"{path} is not a record of version {VERSION}")
        return [KINDS[kind](**fields) for kind, fields in map(json.loads, lines)]
