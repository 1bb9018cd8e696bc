"""Records from /proc which processes each guest has, and whose vCPUs run while it has several."""

import itertools
import time
from collections import defaultdict
from collections.abc import Callable

from audit.processes import GuestProcess, guest_processes, vcpu_time_ns
from audit.record import Copy, Recorder, Rivalry

WINDOW_S = 0.08


def watch(cluster: str, recorder: Recorder, should_stop: Callable[[], bool]) -> None:
    seen: dict[GuestProcess, tuple[float, float]] = {}
    earlier_times: dict[int, int] = {}
    for window in itertools.count():
        stopping = should_stop()
        before = time.monotonic()
        present = [] if stopping else guest_processes(cluster)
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
        times = {pid: vcpu_time_ns(pid) for copies in rivals.values() for pid in copies}
        for guest, copies in rivals.items():
            if all(pid in earlier_times for pid in copies):
                busy = [pid for pid in copies if times[pid] > earlier_times[pid]]
                recorder.add(Rivalry(guest, window, after, busy))
        earlier_times = times
        time.sleep(WINDOW_S)
