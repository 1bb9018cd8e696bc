"""Stillpoint's side, through its own lab and public API."""

import http.client
import json
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from . import system
from .cases import Figures, Load, Move, time_pauses

# Just under the shaper's rate, which also has to carry acknowledgements and control messages.
LINK_SHARE = 0.995


def guest_keys(load: Load) -> dict[str, object]:
    return {
        "name": "guest",
        "vcpus": load.vcpus,
        "memory": f"{load.memory_mib}MiB",
        "fill": load.fill,
        "content": "random",
        "working_set": load.working_set,
        "skew": load.zipf_exponent,
        "write_rate": "max" if load.dirty_mib_s is None else f"{load.dirty_mib_s}MiB/s",
        "write_bytes": load.write_bytes,
    }


def scenario(move: Move) -> str:
    link = f"{move.link_gbit * LINK_SHARE}Gbit" if move.link_gbit else "unlimited"
    tables: dict[str, dict[str, object]] = {
        "[fleet]": {
            "hosts": 2,
            "link": link,
            "host_memory": f"{2 * move.memory_bytes}B",
        },
        "[drain]": {"hosts": 1, "deadline": "30s"},
        "[[guests]]": {"per_host": move.guests, **guest_keys(move.load)},
    }
    return "".join(
        f"{header}\n"
        + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        for header, keys in tables.items()
    )


def measure_move(program: Path, move: Move, folder: Path) -> Figures:
    """`lab run` fails if a promise broke or a guest was left."""
    file = folder / "scenario.toml"
    file.write_text(scenario(move))
    system.warm_memory(3 * move.memory_bytes)
    report = json.loads(system.run("", program, "lab", "run", file, "--json"))
    return move.figures(
        seconds=report["drain_s"],
        blackout_ms=report["blackout_ms"]["max"],
        stall_ms=report["stall_ms"]["max"],
        lost_share=report["lost_work"]["overall"],
        cpu_s=report["engine_cpu_s"],
    )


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

    def post(self, path: str, body: dict[str, object]) -> Any:
        self._connection.request("POST", path, json.dumps(body).encode(), self._headers)
        response = self._connection.getresponse()
        reply = json.load(response)
        if response.status >= 300:
            raise RuntimeError(f"{path} was refused: {reply}")
        return reply


@contextmanager
def lab_of_one_host(program: Path, folder: Path) -> Iterator[dict[str, Any]]:
    command = [str(program), "lab", "up", "--dir", str(folder / "lab"), "--hosts", "1"]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as lab:
        try:
            description = folder / "lab" / "lab.json"
            system.wait_until("the lab is up", description.exists)
            yield json.loads(description.read_text())
        finally:
            lab.terminate()


def measure_pauses(program: Path, load: Load, folder: Path) -> Figures:
    """Asks the guest's own host, as QMP asks the guest's own QEMU."""
    with lab_of_one_host(program, folder) as lab:
        Api(lab["api"][0], lab).post("/v1/guests", guest_keys(load))
        host = Api(
            next(node["api"] for node in lab["nodes"] if node["role"] == "host"), lab
        )
        holds = []
        return time_pauses(
            pause=lambda: holds.append(
                host.post("/v1/guests/guest/pause", {"ttl": "10s"})
            ),
            resume=lambda: host.post(
                "/v1/guests/guest/resume", {"epoch": holds.pop()["epoch"]}
            ),
        )
