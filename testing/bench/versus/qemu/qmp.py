"""QEMU's monitor protocol."""

import json
import queue
import socket
import threading
from contextlib import suppress
from typing import Any

Json = dict[str, Any]

QMP_TIMEOUT_S = 15.0


class Refused(Exception):
    """QEMU answered a command with an error."""


class Monitor:
    """One QMP connection, for one caller at a time. Events keep QEMU's own timestamps."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._replies: queue.SimpleQueue[Json | None] = queue.SimpleQueue()
        self.events: list[tuple[str, float]] = []
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        with suppress(OSError, ValueError), self._connection.makefile("rb") as lines:
            for message in map(json.loads, lines):
                if "event" in message:
                    name, stamp = message["event"], message["timestamp"]
                    if name == "MIGRATION":
                        name = message["data"]["status"]
                    self.events.append(
                        (name, stamp["seconds"] + stamp["microseconds"] / 1e6)
                    )
                elif "QMP" not in message:
                    self._replies.put(message)
        self._replies.put(None)

    def call(self, command: str, arguments: Json | None = None) -> Any:
        request = {"execute": command, "arguments": arguments or {}}
        self._connection.sendall(json.dumps(request).encode())
        try:
            reply = self._replies.get(timeout=QMP_TIMEOUT_S)
        except queue.Empty:
            raise TimeoutError(f"no reply to {command}") from None
        if reply is None:
            raise ConnectionError(f"QEMU exited during {command}")
        if "error" in reply:
            raise Refused(reply["error"]["desc"])
        return reply["return"]

    def attempt(self, command: str) -> str:
        try:
            self.call(command)
        except Refused as refusal:
            return f"refused ({refusal})"
        return "acknowledged"

    def time_of(self, *names: str) -> float | None:
        """When the latest of these events, or migration states, was reported."""
        return next(
            (when for name, when in reversed(self.events) if name in names), None
        )
