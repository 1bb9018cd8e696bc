"""The machine on which both engines run: its programs, its link and its memory."""

import json
import mmap
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

IN_NAMESPACE = "VERSUS_IN_NAMESPACE"


def run(command: str, *arguments: object) -> str:
    words = [*command.split(), *map(str, arguments)]
    try:
        done = subprocess.run(words, capture_output=True, text=True, check=False)
    except FileNotFoundError:
        sys.exit(f"{words[0]} was not found")
    if done.returncode:
        sys.exit(f"{' '.join(words)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def wait_until(
    what: str,
    condition: Callable[[], object],
    timeout_s: float = 60,
    every_s: float = 0.001,
) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s in vain until {what}")
        time.sleep(every_s)


def enter_private_network() -> None:
    """Starts this program again in an unnamed network namespace, which ends with it."""
    if not os.environ.get(IN_NAMESPACE):
        unshare = ["unshare", "--net", *(["--map-root-user"] if os.geteuid() else [])]
        os.execvpe(
            "unshare",
            [*unshare, sys.executable, *sys.argv],
            os.environ | {IN_NAMESPACE: "1"},
        )
    run("ip link set lo up")


@contextmanager
def shaped_loopback(gbit: float | None) -> Iterator[None]:
    """Every byte of either engine waits in this one queue, control messages included."""
    if gbit:
        run(f"tc qdisc add dev lo root tbf rate {gbit}gbit burst 1mb limit 64mb")
    try:
        yield
    finally:
        if gbit:
            run("tc qdisc del dev lo root")


def keep_to_cores(count: int) -> None:
    """For this thread, and all that it starts from now on."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:count])


def loopback_bytes() -> int:
    return int(
        json.loads(run("ip -json -stats link show lo"))[0]["stats64"]["tx"]["bytes"]
    )


def warm_memory(size: int) -> None:
    """Touches and frees memory. In a virtual machine, a page's first touch ever is far slower."""
    kib = Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]
    size = min(size, int(kib) // 8 * mmap.PAGESIZE)  # Half of what is available.
    with mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        memory[:: mmap.PAGESIZE] = bytes(size // mmap.PAGESIZE)
