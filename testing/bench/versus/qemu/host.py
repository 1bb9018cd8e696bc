"""Linux VMs under QEMU alone."""

import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from ..cases import Figures, Move
from ..cpu import Meter
from ..linux import Linux
from ..system import loopback_bytes, wait_until, warm_memory
from ..work import Work
from .migrate import Tuning
from .pair import connect, make_certificates
from .vm import Vm, linux_arguments


def blackout_ms(source: Vm, destination: Vm, uri: str, deadline_s: int) -> float:
    source.qmp.call("migrate", {"uri": uri})
    wait_until(
        "it arrives",
        lambda: destination.qmp.time_of("RESUME") or source.qmp.time_of("failed"),
        deadline_s,
    )
    stopped, resumed = source.qmp.time_of("STOP"), destination.qmp.time_of("RESUME")
    if not (stopped and resumed):
        raise RuntimeError(f"QEMU's migration failed: {destination.last_error()}")
    return (resumed - stopped) * 1e3


class Host:
    """The QEMUs that run some guests at present. All end when `stack` closes."""

    def __init__(self, stack: ExitStack, folder: Path, guests: Sequence[Linux]) -> None:
        self._stack, self._folder, self.guests = stack, folder, guests
        self._tls = make_certificates(folder)
        self._vms = [self._start(guest) for guest in guests]

    def _start(self, guest: Linux, *more: str) -> Vm:
        return Vm(self._stack, self._folder, guest.load, *linux_arguments(guest), *more)

    def pause(self) -> None:
        for vm in self._vms:
            vm.qmp.call("stop")

    def resume(self) -> None:
        for vm in self._vms:
            vm.qmp.call("cont")

    def empty(self, move: Move, tuning: Tuning) -> Figures:
        """As under Stillpoint, no destination starts before the clock, and later ones start during
        the first copies. The clock does not wait for the sources to end."""
        old, settings = self._vms, tuning.settings(move)
        new: list[Vm] = []
        flags = ["-incoming", "defer", *["-mem-prealloc"] * tuning.preallocates]

        def prepare(guest: Linux, source: Vm) -> tuple[Vm, Vm, str]:
            destination = self._start(guest, *flags)
            new.append(destination)
            return (
                source,
                destination,
                connect(source, destination, settings, self._tls),
            )

        def migrate(prepared: Future[tuple[Vm, Vm, str]]) -> float:
            return blackout_ms(*prepared.result(), 3 * move.deadline_s)

        warm_memory(2 * move.memory_bytes)
        work = Work(self.guests[0]) if move.out_writes_link else None
        cpu = Meter(lambda: [vm.process.pid for vm in old + new])
        sent, began = loopback_bytes(), time.monotonic()
        with (
            ThreadPoolExecutor(tuning.at_once) as starters,
            ThreadPoolExecutor(tuning.at_once) as movers,
        ):
            pairs = zip(self.guests, old, strict=True)
            prepared = [starters.submit(prepare, *pair) for pair in pairs]
            blackouts = list(movers.map(migrate, prepared))
        seconds, sent = time.monotonic() - began, loopback_bytes() - sent
        costs = {"cpu_s": cpu.stop()}
        costs |= {"work_lost_s": work.lost_s()} if work else {}
        self._vms = [it.result()[1] for it in prepared]
        for vm in old:
            vm.process.kill()
            vm.process.wait()
        for guest in self.guests:
            guest.check_is_whole()
        return move.vm_figures(seconds, blackouts, sent) | costs


def measure(move: Move, tuning: Tuning, folder: Path) -> Figures:
    guests = [Linux(folder, f"linux{n}", move.load) for n in range(move.guests)]
    with ExitStack() as stack:
        host = Host(stack, folder, guests)
        for guest in guests:
            guest.wait_for("boots", 1)
        return host.empty(move, tuning)
