"""Times QEMU's migration, with the best settings that we have found for each case."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from ..cases import Figures, Move
from ..system import wait_until, warm_memory
from .pair import ENDED, UNCAPPED, Pair, Settings, make_certificates

# QEMU's throttle lets a vCPU run this long between its sleeps.
THROTTLE_SLICE_MS = 10
UNDISTURBED_S = 0.5
POLL_S = 0.05


@dataclass(frozen=True)
class Tuning:
    name: str
    at_once: int = 1
    # Of multifd. 0 is the plain single connection.
    channels: int = 0
    downtime_limit_ms: int = 1
    first_throttle_percent: int = 20
    # Each migration's cap, as a share of the link, so that no queue builds up before it.
    link_share: float | None = None
    tls: bool = True
    # Of multifd.
    compression: str = "none"
    zstd_level: int = 1
    # A Linux VM's destination touches its memory as it starts.
    preallocates: bool = False

    @staticmethod
    def parse(text: str) -> "Tuning":
        """From JSON of the fields. The text is its name."""
        return Tuning(text, **json.loads(text))

    def settings(self, move: Move) -> Settings:
        parameters = {
            "downtime-limit": self.downtime_limit_ms,
            "cpu-throttle-initial": self.first_throttle_percent,
            "multifd-channels": max(self.channels, 1),
            "max-bandwidth": UNCAPPED,
            "multifd-compression": self.compression,
            "multifd-zstd-level": self.zstd_level,
        }
        if self.link_share and move.link_gbit:
            parameters["max-bandwidth"] = int(
                move.link_gbit * 1e9 / 8 * self.link_share
            )
        return Settings(
            {"auto-converge": True, "multifd": self.channels > 0}, parameters
        )


# journal/qemu-settings.md has the others that were tried.
TUNINGS = {
    "host": [
        Tuning("2 at once", at_once=2, channels=4),
        Tuning("5 at once", at_once=5, link_share=0.198),
        Tuning("without TLS", tls=False),
    ],
    "hot": [
        Tuning("tuned", channels=8, downtime_limit_ms=30, first_throttle_percent=80)
    ],
    "unlimited": [Tuning("tuned", channels=12)],
    "vms": [
        Tuning("plain", at_once=2, channels=4, downtime_limit_ms=5),
        Tuning("zstd", at_once=3, channels=4, downtime_limit_ms=5, compression="zstd"),
    ],
    "vms-slow": [
        Tuning("plain", link_share=0.99, downtime_limit_ms=10),
        Tuning(
            "zstd",
            at_once=2,
            channels=2,
            link_share=0.495,
            downtime_limit_ms=10,
            compression="zstd",
        ),
    ],
    "vm-large": [Tuning("tuned", channels=12, downtime_limit_ms=5)],
    "vm-large-busy": [Tuning("tuned", channels=12, downtime_limit_ms=10)],
    "vm-huge": [Tuning("tuned", channels=12, downtime_limit_ms=10)],
    "tenants": [
        Tuning("plain", at_once=2, channels=6, downtime_limit_ms=20),
        Tuning("4 at once", at_once=4, channels=3, downtime_limit_ms=50),
        Tuning("zstd", at_once=2, channels=6, downtime_limit_ms=20, compression="zstd"),
    ],
    "tenants-slow": [
        Tuning("zstd", at_once=2, channels=3, downtime_limit_ms=50, compression="zstd"),
        Tuning(
            "zstd 2",
            at_once=2,
            channels=4,
            downtime_limit_ms=50,
            compression="zstd",
            zstd_level=2,
        ),
    ],
    "vm-hot": [
        Tuning(
            "tuned",
            channels=4,
            link_share=0.99,
            downtime_limit_ms=150,
            first_throttle_percent=95,
        )
    ],
}
MIRROR = Tuning("mirror", link_share=0.99, downtime_limit_ms=20)


@dataclass
class Migration:
    started: float
    stopped: float
    resumed: float
    throttle_percent: int
    writes: int


def migrate(pair: Pair) -> Migration:
    source, destination = pair.source, pair.destination
    writes_before, started, throttle, next_poll = (
        sum(source.writes()),
        time.time(),
        0,
        0.0,
    )
    pair.start()

    def has_ended() -> bool:
        nonlocal throttle, next_poll
        if time.time() > next_poll:
            next_poll = time.time() + POLL_S
            info = source.qmp.call("query-migrate")
            throttle = max(throttle, info.get("cpu-throttle-percentage", 0))
        return source.qmp.time_of(*ENDED) is not None

    wait_until("QEMU's migration ends", has_ended)
    wait_until("the destination runs", lambda: destination.qmp.time_of("RESUME"))
    stopped, resumed = source.qmp.time_of("STOP"), destination.qmp.time_of("RESUME")
    assert stopped and resumed
    return Migration(
        started, stopped, resumed, throttle, sum(source.writes()) - writes_before
    )


def writes_per_second(pairs: list[Pair]) -> float:
    """Of one guest, undisturbed."""
    source = pairs[0].source
    writes, since = sum(source.writes()), time.time()
    time.sleep(UNDISTURBED_S)
    return (sum(source.writes()) - writes) / (time.time() - since)


def cpu_s(pairs: list[Pair]) -> float:
    return sum(
        vm.cpu_s_outside_vcpus()
        for pair in pairs
        for vm in (pair.source, pair.destination)
    )


def measure(move: Move, tuning: Tuning, folder: Path) -> Figures:
    tls = make_certificates(folder) if tuning.tls else None
    warm_memory(3 * move.memory_bytes)
    with ExitStack() as stack:
        settings = tuning.settings(move)
        pairs = [
            Pair(stack, folder, move.load, settings, tls=tls)
            for _ in range(move.guests)
        ]
        for pair in pairs:
            pair.source.wait_for_boot()
        rate, cpu_before = writes_per_second(pairs), cpu_s(pairs)
        with ThreadPoolExecutor(tuning.at_once) as pool:
            done = list(pool.map(migrate, pairs))
        cpu_used = cpu_s(pairs) - cpu_before
        if any(pair.destination.unaccounted_writes() for pair in pairs):
            print("QEMU's destination does not show every write", file=sys.stderr)

    seconds = max(one.resumed for one in done) - min(one.started for one in done)
    blackout_ms = max(one.resumed - one.stopped for one in done) * 1e3
    throttle = max(one.throttle_percent for one in done)
    missed = sum(rate * (one.resumed - one.started) - one.writes for one in done)
    return move.figures(
        seconds=seconds,
        blackout_ms=blackout_ms,
        stall_ms=max(blackout_ms, THROTTLE_SLICE_MS * throttle / (100 - throttle)),
        lost_share=max(missed, 0) / (rate * seconds * move.guests) if rate else 0,
        cpu_s=cpu_used,
    )
