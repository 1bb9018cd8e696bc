"""Holds one migration at a step of its handoff, through the hosts' `--step-socket`."""

import json
import socket
import threading
import time
from contextlib import suppress
from types import TracebackType

# In the order of testing/lab/README.md.
STEPS = ("copying", "final_pause", "sealed", "verified", "given", "committed")


class Trap:
    """While it is open, the migration that `aim` names waits at the step. All others pass."""

    def __init__(self, socket_name: str, step: str) -> None:
        self.sprung = threading.Event()
        self.ready_s = 0.0
        self._verified: dict[str, float] = {}
        self._step = step
        self._migration = ""
        self._aimed, self._released = threading.Event(), threading.Event()
        self._server = socket.socket(socket.AF_UNIX)
        self._server.bind("\0" + socket_name)
        self._server.listen(128)
        self._acceptor = threading.Thread(target=self._accept)

    def __enter__(self) -> "Trap":  # noqa: PYI034 - `Self` needs Python 3.11.
        self._acceptor.start()
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        self.release()
        self._server.shutdown(socket.SHUT_RDWR)
        self._acceptor.join()
        self._server.close()

    def aim(self, migration: str) -> None:
        self._migration = migration
        self._aimed.set()

    def release(self) -> None:
        if self._migration in self._verified and not self._released.is_set():
            self.ready_s = time.monotonic() - self._verified[self._migration]
        self._released.set()
        self._aimed.set()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                host, _ = self._server.accept()
                threading.Thread(target=self._serve, args=(host,), daemon=True).start()

    def _serve(self, host: socket.socket) -> None:
        """A host names its step and its migration, and goes on when the connection closes."""
        with suppress(OSError, ValueError), host, host.makefile("rb") as report:
            step, about = json.load(report)
            migration = about["ticket"]["attempt"]
            if step == "verified":
                self._verified[migration] = time.monotonic()
            # A step can come before the reply that gives the migration's id.
            if step == self._step and self._aimed.wait() and migration == self._migration:
                self.sprung.set()
                self._released.wait()
