"""Records which processes each guest has, and when their vCPUs run."""

import itertools
import json
import time
from collections import defaultdict
from collections.abc import Callable

from audit.lab import Lab
from audit.processes import GuestProcess, vcpu_times_ns
from audit.record import Copy, Recorder, Rivalry, Run

WINDOW_S = 0.08


def watch(
    find: Callable[[], list[GuestProcess]],
    recorder: Recorder,
    should_stop: Callable[[], bool],
    idle_ns: int = 0,
) -> None:
    seen: dict[GuestProcess, tuple[float, float]] = {}
    earlier_times: dict[int, dict[int, int]] = {}
    for window in itertools.count():
        stopping = should_stop()
        before = time.monotonic()
        present = [] if stopping else find()
        after = time.monotonic()
        for gone in seen.keys() - present:
            recorder.add(Copy(gone.guest, gone.host, gone.pid, *seen.pop(gone)))
        if stopping:
            return
        pids = defaultdict(list)
        for process in present:
            seen[process] = (seen[process][0] if process in seen else after, before)
            pids[process.guest].append(process.pid)
        rivals = {guest: copies for guest, copies in pids.items() if len(copies) > 1}
        times = {pid: vcpu_times_ns(pid) for copies in rivals.values() for pid in copies}
        for guest, copies in rivals.items():
            if all(pid in earlier_times for pid in copies):
                busy = [
                    [pid, thread]
                    for pid in copies
                    for thread, used in times[pid].items()
                    if used > earlier_times[pid].get(thread, 0) + idle_ns
                ]
                recorder.add(Rivalry(guest, window, after, busy))
        earlier_times = times
        time.sleep(WINDOW_S)


def read_witnesses(lab: Lab, recorder: Recorder) -> None:
    printed = lab.cli("lab", "witness", str(lab.folder / "witness"))
    printed.check_returncode()
    for copy in map(json.loads, printed.stdout.splitlines()):
        if vcpus := [vcpu for vcpu in copy["vcpus"] if vcpu]:
            span = min(it["first_ns"] for it in vcpus), max(it["last_ns"] for it in vcpus)
            recorder.add(Run(copy["guest"], copy["host"], copy["pid"], *span))
