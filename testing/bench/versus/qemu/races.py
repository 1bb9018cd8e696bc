"""What becomes of a guest when two of QEMU's monitors give conflicting commands."""

import random
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from ..cases import MIB, Load
from ..system import wait_until
from .pair import ENDED, Pair, Settings
from .qmp import QMP_TIMEOUT_S, Monitor
from .vm import Vm, build_kernel

RACE_LOAD = Load(64, 2, fill=0.5, working_set=0.125, dirty_mib_s=50, write_bytes=64)
TRIALS = 32
TRIALS_AT_ONCE = 4


def executing(*vms: Vm) -> list[bool]:
    """Whether each guest makes progress over one shared interval, whatever QEMU says."""
    before = [vm.writes() for vm in vms]
    time.sleep(0.3)  # long enough for a guest that was just reset to boot
    return [vm.writes() != writes for vm, writes in zip(vms, before, strict=True)]


def race_pair(stack: ExitStack, folder: Path, hold: bool) -> Pair:
    """A booted pair that takes about half a second to migrate; `hold` waits at switchover."""
    settings = Settings({"pause-before-switchover": hold}, {"max-bandwidth": 100 * MIB})
    pair = Pair(stack, folder, RACE_LOAD, settings, monitors=4)
    pair.source.wait_for_boot()
    return pair


def await_event(vm: Vm, *names: str) -> None:
    wait_until(" or ".join(names), lambda: vm.qmp.time_of(*names), QMP_TIMEOUT_S)


def outcome(pair: Pair) -> str:
    await_event(pair.source, *ENDED)
    status = pair.source.qmp.call("query-migrate")["status"]
    await_event(pair.destination, *ENDED)
    hosts = {"source": pair.source, "destination": pair.destination}
    progress = executing(*hosts.values())
    return f"migration {status}; " + "; ".join(
        f"{name} {vm.state()}, {'executes' if moved else 'still'}"
        for (name, vm), moved in zip(hosts.items(), progress, strict=True)
    )


def two_stops_one_cont(pair: Pair) -> str:
    a, b = pair.source.monitors[:2]
    replies = f"A stop {a.attempt('stop')}; B stop {b.attempt('stop')}; A cont {a.attempt('cont')}"
    progress = "executes" if executing(pair.source)[0] else "still"
    return f"{replies}; guest {progress}; B saw {[name for name, _ in b.events]}"


def command_at(events: tuple[str, ...], command: str, pair: Pair) -> str:
    """A second monitor sends `command` as soon as the source reports one of `events`."""
    pair.start()
    await_event(pair.source, *events)
    reply = pair.source.monitors[1].attempt(command)
    if "pre-switchover" in events:
        pair.source.qmp.call("migrate-continue", {"state": "pre-switchover"})
    return f"{command} {reply}; {outcome(pair)}"


def cont_after_completion(pair: Pair) -> str:
    pair.start()
    await_event(pair.destination, "RESUME")
    time.sleep(0.1)
    return f"cont {pair.source.monitors[1].attempt('cont')}; {outcome(pair)}"


def storm(pair: Pair) -> str:
    """Three monitors stop and continue the guest at random until the migration ends."""
    pair.start()
    until = time.monotonic() + QMP_TIMEOUT_S

    def send(monitor: Monitor) -> None:
        while time.monotonic() < until and not monitor.time_of(*ENDED):
            monitor.attempt(random.choice(("stop", "cont")))
            time.sleep(random.uniform(0, 0.002))

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(send, pair.source.monitors[1:]))
    return outcome(pair)


RACES: dict[str, Callable[[Pair], str]] = {
    "two_stops_one_cont": two_stops_one_cont,
    "stop_at_held_switchover": partial(command_at, ("pre-switchover",), "stop"),
    "cont_after_completion": cont_after_completion,
    "stop_cont_storm": storm,
}


def trial(folder: Path, name: str) -> str:
    with ExitStack() as stack:
        pair = race_pair(stack, folder, hold=name.endswith("held_switchover"))
        try:
            return RACES[name](pair)
        except (TimeoutError, ConnectionError) as error:
            return (
                f"{error}: {pair.source.last_error()} {pair.destination.last_error()}"
            )


def count_outcomes() -> dict[str, Counter[str]]:
    with (
        tempfile.TemporaryDirectory() as folder,
        ThreadPoolExecutor(TRIALS_AT_ONCE) as pool,
    ):
        build_kernel(RACE_LOAD, Path(folder))
        run_trial = partial(trial, Path(folder))
        return {name: Counter(pool.map(run_trial, [name] * TRIALS)) for name in RACES}
