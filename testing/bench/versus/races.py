"""The conflicts of qemu/races.py, given to a Linux VM under Stillpoint.

Whether a copy executes is read from its vCPU threads' CPU time, whatever the API says.
"""

import random
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from .cases import Load
from .lab import Refused
from .linux import Linux
from .qemu.races import TRIALS
from .vms import Fleet, fleet

LOAD = Load(128, 2, dirty_mib_s=4, is_linux=True)
WATCH_S = 0.3


def vcpu_times(guest_id: str) -> dict[str, int]:
    """The nanoseconds that the vCPUs of each host's copy have had."""
    times: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if words[1:2] != ["guest-process"] or guest_id not in words:
                continue
            children = (path.read_text() for path in process.glob("task/*/children"))
            for qemu in " ".join(children).split():
                for thread in Path("/proc", qemu, "task").iterdir():
                    if (thread / "comm").read_text().startswith("CPU "):
                        ran = (thread / "schedstat").read_text().split()[0]
                        times[words[3]] += int(ran)
    return times


class Trial:
    def __init__(self, vms: Fleet, guest: Linux) -> None:
        self.vms, self.guest = vms, guest
        shown = vms.show(guest)
        self.id, self.source = shown["id"], shown["host"]

    def pause(self) -> int | None:
        """None if it is refused."""
        with suppress(Refused):
            return int(self.vms.command(self.guest, "pause", ttl="forever")["epoch"])
        return None

    def resume(self, epoch: int | None) -> None:
        if epoch is not None:
            self.vms.command(self.guest, "resume", epoch=epoch)

    def where_it_executes(self) -> str:
        before = vcpu_times(self.id)
        time.sleep(WATCH_S)
        # A stopped vCPU's thread still wakes for QEMU's housekeeping.
        busy = [
            "the source" if host == self.source else "the destination"
            for host, ran in sorted(vcpu_times(self.id).items())
            if ran - before.get(host, ran) > 1_000_000
        ]
        return f"executes on {' and '.join(busy)}" if busy else "still"

    def outcome(self, migration: str) -> str:
        ended = self.vms.outcome(migration)["outcome"]
        return f"migration {ended}; guest {self.where_it_executes()}"

    def two_stops_one_cont(self) -> str:
        a, b = self.pause(), self.pause()
        self.resume(a)
        seen = self.where_it_executes()
        self.resume(b)
        return f"guest {seen}; after B's resume it {self.where_it_executes()}"

    def stop_at_switchover(self) -> str:
        migration = self.vms.start_move(self.guest)
        phase = "preparing"
        while phase in ("preparing", "copying"):
            phase = self.phase_at_source(migration)
        epoch = self.pause()
        reply = "refused" if epoch is None else "acknowledged"
        seen = f"pause {reply} at {phase}; {self.outcome(migration)}"
        self.resume(epoch)
        return seen

    def phase_at_source(self, migration: str) -> str:
        return str(self.vms.call("GET", f"migrations/{migration}")["phase"])

    def cont_after_completion(self) -> str:
        """The source's own daemon gets the resume of a hold that has moved."""
        epoch = self.pause()
        migration = self.vms.start_move(self.guest)
        self.vms.outcome(migration)
        url = next(n["api"] for n in self.vms.lab["nodes"] if n["name"] == self.source)
        source = Fleet(self.vms.lab | {"api": [url]}, self.guest.folder)
        try:
            source.command(self.guest, "resume", epoch=epoch)
            reply = "passed on"
        except Refused:
            reply = "refused"
            self.resume(epoch)
        return f"resume {reply}; {self.outcome(migration)}"

    def stop_cont_storm(self) -> str:
        migration, is_over = self.vms.start_move(self.guest), False

        def send(_: int) -> None:
            while not is_over:
                epoch = self.pause()
                time.sleep(random.uniform(0, 0.002))
                self.resume(epoch)
                time.sleep(random.uniform(0, 0.002))

        with ThreadPoolExecutor(3) as pool:
            senders = pool.map(send, range(3))
            try:
                self.vms.outcome(migration)
            finally:
                is_over = True
            list(senders)
        return self.outcome(migration)


RACES: dict[str, Callable[[Trial], str]] = {
    "two_stops_one_cont": Trial.two_stops_one_cont,
    "stop_at_switchover": Trial.stop_at_switchover,
    "cont_after_completion": Trial.cont_after_completion,
    "stop_cont_storm": Trial.stop_cont_storm,
}


def count_outcomes(program: Path) -> dict[str, Counter[str]]:
    with (
        tempfile.TemporaryDirectory() as folder,
        fleet(program, Path(folder), 2, "--link=100MiB/s") as vms,
    ):
        guest = vms.create("guest", LOAD, compare_memory=True)
        guest.wait_for("boots", 1)
        outcomes = {
            name: Counter(race(Trial(vms, guest)) for _ in range(TRIALS))
            for name, race in RACES.items()
        }
        guest.check_is_whole()
        return outcomes
