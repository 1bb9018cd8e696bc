"""Times QEMU's own way to move a local disk: a mirror to the destination's NBD server, under TLS."""

import os
import time
from contextlib import ExitStack
from pathlib import Path

from ..cases import DEADLINE_S, DISK_BYTES, PAGE, Figures, Move
from ..linux import Linux
from ..system import loopback_bytes, wait_until
from .migrate import Tuning
from .pair import Pair, make_certificates
from .qmp import Json, Monitor
from .vm import linux_arguments

# The network namespace is the benchmark's own.
SERVER = {"host": "127.0.0.1", "port": "10809"}


def data_disk(path: Path) -> list[str]:
    node = "raw,node-name=data,cache.direct=on,discard=unmap,file.driver=file"
    device = "virtio-blk-pci,drive=data"
    return ["-blockdev", f"{node},file.filename={path}", "-device", device]


def mirror(source: Monitor, destination: Monitor, data_bytes: int) -> None:
    """Returns once each write of the guest's goes to both copies."""
    address = {"type": "inet", "data": SERVER}
    destination.call("nbd-server-start", {"addr": address, "tls-creds": "server"})
    export = {"type": "nbd", "id": "data", "node-name": "data", "writable": True}
    destination.call("block-export-add", export)
    target: Json = {"driver": "nbd", "node-name": "to", "export": "data"}
    target |= {"server": {"type": "inet"} | SERVER, "tls-creds": "client"}
    source.call("blockdev-add", target | {"discard": "unmap"})
    job: Json = {"job-id": "job", "device": "data", "target": "to", "sync": "full"}
    source.call("blockdev-mirror", job | {"granularity": PAGE})

    def progress() -> Json:
        return dict(source.call("query-block-jobs")[0])

    wait_until(
        "the first pass ends",
        lambda: (now := progress())["ready"] or now["offset"] >= data_bytes,
        every_s=0.01,
    )
    mode = {"id": "job", "type": "mirror", "copy-mode": "write-blocking"}
    source.call("block-job-change", mode)
    wait_until("it is in step", lambda: progress()["actively-synced"], every_s=0.01)


def measure(move: Move, tuning: Tuning, folder: Path) -> Figures:
    tls, settings = make_certificates(folder), tuning.settings(move)
    settings.capabilities["pause-before-switchover"] = True
    guest, old, new = Linux(folder, "vm", move.load), folder / "old", folder / "new"
    guest.make_data_disk(old)
    new.touch()
    os.truncate(new, DISK_BYTES)
    with ExitStack() as stack:
        machine, own = linux_arguments(guest), (data_disk(old), data_disk(new))
        pair = Pair(stack, folder, move.load, settings, *machine, tls=tls, own=own)
        source, destination = pair.source.qmp, pair.destination.qmp
        guest.warm_up()
        sent, began = loopback_bytes(), time.monotonic()
        mirror(source, destination, old.stat().st_blocks * 512)
        pair.start()
        wait_until("it stops", lambda: source.time_of("pre-switchover"), DEADLINE_S)
        source.call("block-job-cancel", {"device": "job"})
        wait_until("the mirror ends", lambda: source.time_of("BLOCK_JOB_COMPLETED"))
        source.call("migrate-continue", {"state": "pre-switchover"})
        wait_until("it arrives", lambda: destination.time_of("RESUME"))
        seconds, sent = time.monotonic() - began, loopback_bytes() - sent
        stopped, resumed = source.time_of("STOP"), destination.time_of("RESUME")
        assert stopped and resumed
        figures = move.vm_figures(seconds, [(resumed - stopped) * 1e3], sent)
        return figures | {"wrong_blocks": guest.count_wrong_blocks()}
