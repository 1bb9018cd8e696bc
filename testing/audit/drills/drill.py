"""The steps from which drills are written."""

import itertools
import os
import time
from collections.abc import Callable

from audit.client import ROUTES, Client
from audit.faults import Faults
from audit.processes import GuestProcess, guest_processes
from audit.record import Call, Event, Expectation, Json, Recorder

# For what the documents promise without a time.
EVENTUALLY_S = 30.0


class DrillError(Exception):
    """A step that the rest of the drill builds on has failed."""


class Drill:
    def __init__(self, client: Client, faults: Faults, recorder: Recorder) -> None:
        self.client = client
        self.faults = faults
        self.lab = faults.lab
        self.controller = self.lab.names("controller")[0]
        self.promise = ""
        self._recorder = recorder
        self._ids = itertools.count()

    def expect(self, what: str, met: object, seen: object = "") -> None:
        self._recorder.add(Expectation(self.promise, what, bool(met), time.monotonic(), str(seen)))

    def record(self, event: Event) -> None:
        self._recorder.add(event)

    def new_id(self) -> str:
        return f"drill-{os.getpid()}-{next(self._ids)}"  # A forked process counts on from here too.

    def call(
        self, verb: str, subject: str = "", via: str = "", token: str = "", **body: object
    ) -> Call:
        if ROUTES[verb].startswith("POST"):
            body.setdefault("request_id", self.new_id())
        return self.client.call(via or self.controller, verb, subject, body, token=token)

    def must(
        self, verb: str, subject: str = "", via: str = "", token: str = "", **body: object
    ) -> Json:
        call = self.call(verb, subject, via, token, **body)
        if not call.ok:
            raise DrillError(call)
        self.expect(f"{verb} is served", True)
        return call.reply

    def repeat(self, call: Call, via: str = "") -> Call:
        via = via or self.controller
        return self.client.call(via, call.verb, call.subject, call.body, token=call.bearer)

    def insist(self, call: Call) -> Call:
        """Repeats a call for as long as it may succeed later."""
        deadline = time.monotonic() + EVENTUALLY_S
        while (call.unknown or call.reply.get("retryable")) and time.monotonic() < deadline:
            time.sleep(0.05)
            call = self.repeat(call, call.via)
        return call

    def until_durable(self, call: Call) -> None:
        """Repeats a command until other hosts have its effect, and so all earlier ones."""
        deadline = time.monotonic() + EVENTUALLY_S
        while not call.ok or call.reply.get("durable") is False:
            if time.monotonic() > deadline:
                raise DrillError(call)
            time.sleep(0.05)
            call = self.repeat(call)

    def patiently(self, verb: str, subject: str = "", via: str = "", **body: object) -> Json:
        """Like `must`, for a call that a busy machine may refuse at first."""
        call = self.insist(self.call(verb, subject, via, "", **body))
        if not call.ok:
            raise DrillError(call)
        return call.reply

    def refused(self, code: str, call: Call, naming: str = "") -> None:
        met = call.code == code and naming in call.reply["detail"]
        self.expect(f"{call.verb} is refused as {code} {naming}", met, call)

    def until(self, verb: str, subject: str, test: Callable[[Json], object], via: str = "") -> Json:
        deadline = time.monotonic() + EVENTUALLY_S
        while not ((call := self.call(verb, subject, via)).ok and test(call.reply)):
            if time.monotonic() > deadline:
                raise DrillError(f"waited {EVENTUALLY_S} s in vain: {call}")
            time.sleep(0.02)
        self.expect(f"{verb} shows what was awaited", True)
        return call.reply

    def create(self, host: str, memory: str = "2MiB", **more: object) -> str:
        keys: Json = {"name": self.new_id(), "vcpus": 2, **more}
        return str(self.must("create", host=host, memory=memory, **keys)["id"])

    def outcome(self, migration: str) -> Json:
        def ended(reply: Json) -> bool:
            return bool(reply["outcome"] and reply["landed"])

        return self.until("migration", migration, ended)

    def move(self, guest: str, to: str) -> None:
        self.must("look", guest)
        self.must("meter", guest)
        ended = self.outcome(self.must("migrate", guest=guest, to=to)["id"])
        self.must("meter", guest)
        self.expect("an undisturbed migration commits", ended["outcome"] == "committed", ended)
        self.must("history", guest)
        self.expect("the guest is on its destination", self.must("look", guest)["host"] == to)
        self.has_copies(guest, 1)

    def is_running(self, guest: str, via: str = "") -> Json:
        """Waits until every vCPU has stepped."""
        before = self.until("look", guest, lambda seen: seen["executing"], via)["steps"]

        def stepped(seen: Json) -> bool:
            return all(now > then for now, then in zip(seen["steps"], before, strict=True))

        return self.until("look", guest, stepped, via)

    def copies(self, guest: str) -> list[GuestProcess]:
        """The processes of one guest or, given "", of all."""
        return [copy for copy in guest_processes(self.lab.cluster) if guest in ("", copy.guest)]

    def has_copies(self, guest: str, count: int) -> None:
        deadline = time.monotonic() + EVENTUALLY_S
        while True:
            found = self.copies(guest)
            if len(found) == count or time.monotonic() > deadline:
                self.expect(f"the guest has {count} processes", len(found) == count, found)
                return
            time.sleep(0.05)

    def wait_until_healed(self) -> None:
        self.client.forget_connections()
        hosts = self.lab.names("host")
        for host in hosts:
            self.until("ready", "", bool, host)
        for controller in self.lab.names("controller"):
            self.until("ready", "", bool, controller)
            self.until("hosts", "", lambda reply: hosts_up(reply) == hosts, controller)

    def lose_ledger(self, kind: str = "empty_disk") -> None:
        with self.faults.during(kind, *self.lab.ledger_nodes()):
            pass
        self.client.forget_connections()
        # Only the new ledger can serve a write, so no old view can answer what follows.
        self.until("uncordon", "host-0", bool)


def hosts_up(reply: Json) -> list[str]:
    return sorted(it["name"] for it in reply["hosts"] if it["state"] == "up" and not it["awaited"])


def host_in(reply: Json, name: str) -> Json:
    found: list[Json] = [host for host in reply["hosts"] if host["name"] == name]
    return found[0]
