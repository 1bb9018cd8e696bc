"""A Stillpoint lab, and a client of its API."""

import http.client
import json
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import system


class Refused(RuntimeError):
    """The API answered with a problem."""

    def __init__(self, path: str, problem: dict[str, Any]) -> None:
        super().__init__(f"{path} was refused: {problem}")
        self.code, self.is_retryable = problem["code"], problem.get("retryable")


class Api:
    """One kept-alive HTTPS connection."""

    def __init__(self, url: str, lab: dict[str, Any]) -> None:
        context = ssl.create_default_context(cafile=lab["ca"])
        self._connection = http.client.HTTPSConnection(
            url.removeprefix("https://"), context=context, timeout=60
        )
        self._headers = {
            "Authorization": f"Bearer {lab['token']}",
            "Content-Type": "application/json",
        }

    def call(
        self, method: str, path: str, body: dict[str, object] | None = None
    ) -> Any:
        text = None if body is None else json.dumps(body).encode()
        self._connection.request(method, path, text, self._headers)
        response = self._connection.getresponse()
        reply = json.loads(response.read() or "null")
        if response.status >= 300:
            raise Refused(path, reply)
        return reply


@contextmanager
def lab_up(
    program: Path, folder: Path, hosts: int, *flags: str
) -> Iterator[dict[str, Any]]:
    """Gives its `lab.json`, and the id of the process that started all others as `own_pid`."""
    command = [
        str(program),
        "lab",
        "up",
        "--dir",
        str(folder / "lab"),
        f"--hosts={hosts}",
        *flags,
    ]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as lab:
        try:
            description = folder / "lab" / "lab.json"
            system.wait_until("the lab is up", description.exists)
            yield json.loads(description.read_text()) | {"own_pid": lab.pid}
        finally:
            lab.terminate()
