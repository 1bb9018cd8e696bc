"""What every client of the storm shares: the guests, and how it routes and retries calls."""

import itertools
import multiprocessing
import random
import time
from collections import deque
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event

from audit.client import ROUTES, Client
from audit.lab import Lab
from audit.record import Call, Json

# How long after the last fault a command may go on failing before the run is called hung.
HEAL_S = 60.0
# How much longer a storm may last while it has had no ambush.
OVERTIME_S = 30.0


@dataclass
class Guest:
    id: str
    name: str
    host: str
    by_name: bool  # Whether calls may use its name, which no other guest can have been given.
    gone: bool = False  # Lost, or about to be deleted.
    standing: Call | None = None  # The pause or suspension that nobody will end.
    answered: deque[Call] = field(default_factory=lambda: deque(maxlen=200))


@dataclass
class Stage:
    lab: Lab
    client: Client
    seed: int
    until: float
    guests: dict[str, Guest] = field(default_factory=dict)  # By role.
    abandoned: deque[tuple[Guest, Call]] = field(default_factory=deque)
    creations: list[Call] = field(default_factory=list)
    tokens: list[str] = field(default_factory=list)
    interrupted: bool = False
    ambushed: Event = field(default_factory=multiprocessing.get_context("fork").Event)

    @property
    def is_over(self) -> bool:
        late = time.monotonic() - self.until
        return late >= 0 and (late >= OVERTIME_S or self.ambushed.is_set())


class Actor:
    def __init__(self, stage: Stage, name: str) -> None:
        self.stage = stage
        self.name = name
        self.rng = random.Random(f"{stage.seed} {name}")
        self.token = ""
        self._ids = itertools.count()

    @property
    def playing(self) -> bool:
        return not self.stage.is_over and not self.stage.interrupted

    def new_id(self) -> str:
        return f"{self.name}-{next(self._ids)}"

    def new(self, **body: object) -> Json:
        return {"request_id": self.new_id(), **body}

    def chance(self, share: float) -> bool:
        return self.rng.random() < share

    def rest(self, mean_s: float) -> None:
        time.sleep(min(self.rng.expovariate(1 / mean_s), 3 * mean_s))

    def any_guest(self) -> Guest:
        return self.rng.choice(list(self.stage.guests.values()))

    def send(self, verb: str, subject: Guest | str = "", body: Json | None = None) -> Call:
        """One delivery: through a controller or, for a guest, its host or just any host."""
        lab, client = self.stage.lab, self.stage.client
        via = self.rng.choice(lab.names("controller"))
        if isinstance(subject, str):
            return client.call(via, verb, subject, body, token=self.token)
        if "/v1/guests/" in ROUTES[verb] and self.chance(0.45):
            via = subject.host if self.chance(0.75) else self.rng.choice(lab.names("host"))
        alias = subject.name if self.chance(0.5) and subject.by_name else ""
        call = client.call(via, verb, subject.id, body, alias=alias, token=self.token)
        if call.ok and verb == "look":
            subject.host = call.reply["host"]
        return call

    def insist(self, verb: str, subject: Guest | str = "", body: Json | None = None) -> Call:
        """Repeats a command under its request id until it is answered or its guest is gone."""
        while True:
            call = self.send(verb, subject, body)
            if isinstance(subject, str):
                if not call.unknown and not call.reply.get("retryable"):
                    return call
                if call.code in ("no_capacity", "already_migrating"):
                    return call
            elif call.final or subject.gone:
                return call
            self.wait_to_retry(call)

    def wait_to_retry(self, failed: Call) -> None:
        if self.stage.interrupted or time.monotonic() > self.stage.until + HEAL_S:
            raise TimeoutError(f"no answer long after the last fault: {failed}")
        self.rest(0.02 if failed.code == "not_here" else 0.1)
