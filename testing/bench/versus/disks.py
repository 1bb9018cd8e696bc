"""A VM with a local disk on a Stillpoint lab: a plain move, a hung destination and a retry."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from . import system
from .cases import MIB, Figures, Move
from .linux import Linux
from .stillpoint import link_of
from .vms import Fleet, Json, fleet

RATE_OVER_S = 1.0


@contextmanager
def running(
    program: Path, move: Move, folder: Path, is_local: bool = True
) -> Iterator[tuple[Fleet, Linux]]:
    with fleet(program, folder, 2, f"--link={link_of(move)}") as vms:
        hosts = {host["name"]: host for host in vms.call("GET", "hosts")["hosts"]}
        local = Path(hosts["host-0"]["qemu"]["local_folder"])
        guest = Linux(folder / "vms", "vm", move.load)
        path = "data" if is_local else str(guest.folder / "data")
        guest.make_data_disk(local / path)
        data = {"path": path, "storage": "local" if is_local else "shared"}
        vms.define(guest, disks=[{"path": str(guest.disk)}, data])
        guest.warm_up()
        yield vms, guest


def committed(vms: Fleet, guest: Linux) -> Json:
    moved = vms.outcome(vms.start_move(guest))
    if moved["outcome"] != "committed":
        raise RuntimeError(f"the move aborted: {moved['reason']}")
    return moved


def start_and_send(vms: Fleet, guest: Linux, share: float) -> str:
    """Returns the move once it has sent this share of the disk's first data."""
    migration, least = vms.start_move(guest), share * guest.load.disk_mib * MIB
    system.wait_until(
        "enough is sent",
        lambda: vms.call("GET", f"migrations/{migration}")["disk_bytes"] >= least,
        every_s=0.01,
    )
    return migration


def measure_move(
    program: Path, move: Move, folder: Path, is_local: bool = True
) -> Figures:
    with running(program, move, folder, is_local) as (vms, guest):
        sent, began = system.loopback_bytes(), time.monotonic()
        moved = committed(vms, guest)
        seconds, sent = time.monotonic() - began, system.loopback_bytes() - sent
        wrong_blocks = guest.count_wrong_blocks()
        blackout_ms = vms.outcome(moved["id"])["blackout_ms"]
    figures = move.vm_figures(seconds, [blackout_ms], sent)
    return figures | {"wrong_blocks": wrong_blocks}


def measure_retry(program: Path, move: Move, folder: Path) -> Figures:
    with running(program, move, folder) as (vms, guest):
        first = start_and_send(vms, guest, 0.9)
        vms.call("POST", f"migrations/{first}/cancel", {})
        moves = {
            "first_share": vms.outcome(first),
            "retry_share": committed(vms, guest),
        }
        whole = move.load.disk_mib * MIB
        shares = {name: one["disk_bytes"] / whole for name, one in moves.items()}
        return shares | {"wrong_blocks": guest.count_wrong_blocks()}


def measure_hang(program: Path, move: Move, folder: Path) -> Figures:
    """The destination's daemon is frozen once the guest's writes are throttled."""
    with running(program, move, folder) as (vms, guest):

        def writes() -> int:
            before = guest.status()["flushed"]
            time.sleep(RATE_OVER_S)
            return guest.status()["flushed"] - before

        undisturbed, migration = writes(), vms.start_move(guest)
        system.wait_until(
            "it is slowed",
            lambda: vms.call("GET", f"migrations/{migration}")["slowed_ms"],
            every_s=0.01,
        )
        pid = next(it["pid"] for it in vms.lab["nodes"] if it["name"] == "host-1")
        os.kill(pid, signal.SIGSTOP)
        try:
            began = time.monotonic()
            hold = vms.command(guest, "pause", ttl="10s")
            pause_ms = (time.monotonic() - began) * 1e3
            vms.command(guest, "resume", epoch=hold["epoch"])
            time.sleep(max(began + 1 - time.monotonic(), 0))
            figures = {"pause_ms": pause_ms, "write_share": writes() / undisturbed}
        finally:
            os.kill(pid, signal.SIGCONT)
        vms.outcome(migration)
        return figures | {"wrong_blocks": guest.count_wrong_blocks()}
