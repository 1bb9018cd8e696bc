"""Stillpoint's side, through its own lab and public API."""

import json
from pathlib import Path

from . import system
from .cases import Figures, Load, Move, time_pauses
from .lab import Api, lab_up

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


def link_of(move: Move) -> str:
    return f"{move.link_gbit * LINK_SHARE}Gbit" if move.link_gbit else "unlimited"


def scenario(move: Move) -> str:
    tables: dict[str, dict[str, object]] = {
        "[fleet]": {
            "hosts": 2,
            "link": link_of(move),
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


def measure_pauses(program: Path, load: Load, folder: Path) -> Figures:
    """Asks the guest's own host, as QMP asks the guest's own QEMU."""
    with lab_up(program, folder, 1) as lab:
        Api(lab["api"][0], lab).call("POST", "/v1/guests", guest_keys(load))
        host = Api(
            next(node["api"] for node in lab["nodes"] if node["role"] == "host"), lab
        )
        holds = []
        return time_pauses(
            pause=lambda: holds.append(
                host.call("POST", "/v1/guests/guest/pause", {"ttl": "10s"})
            ),
            resume=lambda: host.call(
                "POST", "/v1/guests/guest/resume", {"epoch": holds.pop()["epoch"]}
            ),
        )
