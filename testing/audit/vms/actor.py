"""What the storm's threads share, and how each calls."""

import random
import threading
import time
import uuid
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from audit.client import ROUTES, Client
from audit.drills.drill import Drill
from audit.faults import Faults
from audit.record import Call, Expectation, Recorder
from audit.run import perform
from audit.vms.site import Site

# For what the documents promise without a time. Faults go on meanwhile.
PATIENCE_S = 90.0


@dataclass
class Stage:
    site: Site
    client: Client
    recorder: Recorder
    faults: Faults
    seed: int
    over: threading.Event = field(default_factory=threading.Event)
    # Each is held for the length of one fault, or of one drain or rollout.
    host_fault: threading.Lock = field(default_factory=threading.Lock)
    control_fault: threading.Lock = field(default_factory=threading.Lock)
    maintenance: threading.Lock = field(default_factory=threading.Lock)

    def start(self, works: Iterable[Callable[[], None]]) -> list[threading.Thread]:
        threads = [threading.Thread(target=self._guard, args=(it,), daemon=True) for it in works]
        for thread in threads:
            thread.start()
        return threads

    def _guard(self, work: Callable[[], None]) -> None:
        drill = Drill(self.client, self.faults, self.recorder)
        perform(drill, "no client fails", lambda _: work())


class Actor:
    def __init__(self, stage: Stage, name: str) -> None:
        self.stage, self.site, self.name = stage, stage.site, name
        self.rng = random.Random(f"{stage.seed} {name}")

    def turn(self) -> None:
        raise NotImplementedError

    def play(self) -> None:
        while not self.stage.over.is_set():
            self.turn()

    def nap(self, least_s: float, most_s: float) -> None:
        self.stage.over.wait(self.rng.uniform(least_s, most_s))

    def expect(self, promise: str, what: str, met: object, seen: object = "") -> None:
        self.stage.recorder.add(Expectation(promise, what, bool(met), time.monotonic(), str(seen)))

    def call(self, verb: str, subject: str = "", alias: str = "", **body: object) -> Call:
        # An export is repeated by its guest's id.
        if ROUTES[verb].startswith("POST") and verb != "export":
            body.setdefault("request_id", uuid.uuid4().hex)
        via = self.rng.choice(self.site.names("controller"))
        return self.stage.client.call(via, verb, subject, body, alias=alias)

    def insist(self, verb: str, subject: str = "", alias: str = "", **body: object) -> Call:
        """Repeats a call for as long as it may succeed later."""
        deadline = time.monotonic() + PATIENCE_S
        call = self.call(verb, subject, alias, **body)
        while (call.unknown or call.reply.get("retryable")) and time.monotonic() < deadline:
            time.sleep(0.2)
            call = self.call(verb, subject, alias, **call.body)
        self.expect("every command ends", f"{verb} gets its answer", not call.unknown, call)
        return call
