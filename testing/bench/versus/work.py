"""The work that a move costs a Linux guest which writes flat out, by the guest's own count."""

import time

from .linux import Linux
from .system import wait_until

UNDISTURBED_S = 2.0


class Work:
    """Make it just before the move."""

    def __init__(self, guest: Linux) -> None:
        self._guest = guest
        since, writes = self._fresh_count()
        time.sleep(UNDISTURBED_S)
        self._since, self._writes = self._fresh_count()
        self._writes_s = (self._writes - writes) / (self._since - since)

    def lost_s(self) -> float:
        now, writes = self._fresh_count()
        return now - self._since - (writes - self._writes) / self._writes_s

    def _fresh_count(self) -> tuple[float, int]:
        stale = self._guest.status()["writes"]
        wait_until("it counts", lambda: self._guest.status()["writes"] != stale)
        return time.monotonic(), self._guest.status()["writes"]
