"""The CPU time of some processes and all that they have started, apart from vCPUs."""

import itertools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

# A vCPU's time after the last look, before its QEMU ends, counts as the engine's.
LOOK_EVERY_S = 0.01


def family(process: Path) -> Iterator[Path]:
    yield process
    for children in process.glob("task/*/children"):
        with suppress(OSError):
            for child in children.read_text().split():
                yield from family(Path("/proc", child))


class Meter:
    """Counts from its start. A process that ends must be reaped by one that it counts."""

    def __init__(self, pids: Callable[[], Iterable[int]]) -> None:
        self._pids = pids
        self._vcpus_ns: dict[Path, int] = {}
        self._before_s = self._read_s()
        self._has_ended = threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()

    def stop(self) -> float:
        self._has_ended.set()
        self._watcher.join()
        return self._read_s() - self._before_s

    def _watch(self) -> None:
        while not self._has_ended.wait(LOOK_EVERY_S):
            self._look_at_vcpus()

    def _look_at_vcpus(self) -> None:
        for vcpu in self._vcpus_ns:
            with suppress(OSError):
                self._vcpus_ns[vcpu] = int((vcpu / "schedstat").read_text().split()[0])

    def _read_s(self) -> float:
        ticks = 0
        families = (family(Path(f"/proc/{pid}")) for pid in self._pids())
        for process in itertools.chain(*families):
            with suppress(OSError):
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                ticks += sum(map(int, fields[11:15]))
                for name in process.glob("task/*/comm"):
                    if name.read_text().startswith("CPU "):
                        self._vcpus_ns.setdefault(name.parent, 0)
        self._look_at_vcpus()
        return ticks / os.sysconf("SC_CLK_TCK") - sum(self._vcpus_ns.values()) / 1e9
