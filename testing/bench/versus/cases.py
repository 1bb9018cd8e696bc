"""What both engines are asked to do, and how their figures are worked out."""

import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

MIB = 1 << 20
GIB = 1 << 30
PAGE = 4096
# For one move.
DEADLINE_S = 30
DISK_BYTES = 4 * GIB
REWRITTEN_MIB = 256

Figures = dict[str, float]


@dataclass(frozen=True)
class Load:
    """One guest."""

    memory_mib: int
    vcpus: int
    fill: float = 0.7
    working_set: float = 0.25
    # Page writes a second times 4 KiB. None is as many as it can.
    dirty_mib_s: float | None = 0
    # A write goes to page `working set * u ** skew`, for a uniform u in [0, 1).
    skew: int = 1
    write_bytes: int = PAGE
    # The guest of testing/guest under both. It fills a share of what its kernel leaves.
    is_linux: bool = False
    # The share of each of its pages that cannot be compressed.
    random_percent: int = 100
    # The data on its second disk, beside the part that it rewrites.
    disk_mib: int = 0
    # That data is this machine's own programs and libraries, and not random.
    has_system_files: bool = False
    # In writes of 4 KiB. None is as many of 1 MiB as it can.
    disk_kib_s: int | None = 0

    @property
    def zipf_exponent(self) -> float:
        """The same popularity of pages, as Stillpoint's workloads state it."""
        return 1 - 1 / self.skew


@dataclass(frozen=True)
class Move:
    """Empties one host into another."""

    load: Load
    guests: int
    link_gbit: float | None
    deadline_s: int = DEADLINE_S

    def shrunk(self, times: int) -> "Move":
        load = replace(self.load, memory_mib=max(self.load.memory_mib // times, 128))
        return replace(self, load=load)

    @property
    def memory_bytes(self) -> int:
        return self.guests * self.load.memory_mib * MIB

    def figures(
        self,
        seconds: float,
        blackout_ms: float,
        stall_ms: float,
        lost_share: float,
        cpu_s: float,
    ) -> Figures:
        filled_bytes = self.memory_bytes * self.load.fill
        gbit_s = filled_bytes * 8 / seconds / 1e9
        figures = {"seconds": seconds, "blackout_ms": blackout_ms}
        if self.link_gbit:
            figures["over_floor"] = self.link_gbit / gbit_s
        else:
            figures["gbit_s"] = gbit_s
        if self.out_writes_link:
            figures |= {"stall_ms": stall_ms, "work_lost_s": lost_share * seconds}
        return figures | {"cpu_s_per_gib": cpu_s / (filled_bytes / GIB)}

    def vm_figures(
        self, seconds: float, blackouts_ms: list[float], sent_bytes: int
    ) -> Figures:
        """There is one blackout for each guest that has moved."""
        return {
            "seconds": seconds,
            "moved": len(blackouts_ms),
            "median_blackout_ms": statistics.median(blackouts_ms or [0]),
            "blackout_ms": max(blackouts_ms, default=0),
            "sent_mib": sent_bytes / MIB,
        }

    @property
    def out_writes_link(self) -> bool:
        rate = self.load.dirty_mib_s
        return self.link_gbit is not None and (
            rate is None or rate * MIB * 8 > self.link_gbit * 1e9
        )


WITH_DISK = Load(128, 1, dirty_mib_s=1, is_linux=True, disk_mib=768, disk_kib_s=2048)
TENANT = Load(2048, 2, is_linux=True)
TENANTS = ("postgres", "redis", "java", "nginx")
# For both hosts and all guests.
TENANT_CORES = 12
MOVES = {
    "host": Move(Load(256, 2, dirty_mib_s=20, skew=4), guests=15, link_gbit=10),
    "hot": Move(
        Load(1024, 4, working_set=0.7, dirty_mib_s=2500), guests=1, link_gbit=10
    ),
    "unlimited": Move(Load(3072, 2), guests=1, link_gbit=None),
    "vms": Move(Load(256, 2, dirty_mib_s=5, is_linux=True), guests=15, link_gbit=10),
    "vms-slow": Move(
        Load(256, 2, dirty_mib_s=5, is_linux=True, random_percent=50),
        guests=15,
        link_gbit=2,
    ),
    "vm-hot": Move(
        Load(512, 4, dirty_mib_s=None, is_linux=True), guests=1, link_gbit=2
    ),
    "vm-large": Move(Load(16384, 2, is_linux=True), guests=1, link_gbit=None),
    "vm-large-busy": Move(
        Load(16384, 2, dirty_mib_s=100, is_linux=True), guests=1, link_gbit=25
    ),
    "vm-huge": Move(
        Load(32768, 4, fill=0.95, dirty_mib_s=200, is_linux=True),
        guests=1,
        link_gbit=None,
        deadline_s=120,
    ),
    "disk": Move(WITH_DISK, 1, link_gbit=1),
    "disk-files": Move(replace(WITH_DISK, has_system_files=True), 1, link_gbit=1),
    "disk-hot": Move(replace(WITH_DISK, disk_kib_s=None), 1, link_gbit=1),
    "disk-hang": Move(replace(WITH_DISK, disk_kib_s=None), 1, link_gbit=1),
    "disk-retry": Move(WITH_DISK, 1, link_gbit=1),
    "tenants": Move(TENANT, len(TENANTS), link_gbit=10),
    "tenants-slow": Move(TENANT, len(TENANTS), link_gbit=2),
}
PAUSED = Load(64, 64, fill=0.25, dirty_mib_s=None, write_bytes=64)

PAUSING_FOR_S = 8.0
# Lets the vCPUs get going again, so that each pause has something to stop.
RUNNING_BETWEEN_S = 0.002


def time_pauses(pause: Callable[[], object], resume: Callable[[], object]) -> Figures:
    times_ms, end = [], time.monotonic() + PAUSING_FOR_S
    while time.monotonic() < end:
        began = time.perf_counter()
        pause()
        times_ms.append((time.perf_counter() - began) * 1e3)
        resume()
        time.sleep(RUNNING_BETWEEN_S)
    times_ms.sort()
    return {
        "pauses": len(times_ms),
        "p50_ms": statistics.median(times_ms),
        "p99_ms": times_ms[len(times_ms) * 99 // 100],
        "max_ms": times_ms[-1],
    }
