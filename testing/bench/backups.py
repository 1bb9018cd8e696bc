#!/usr/bin/env python3
"""Times backups and restores of a VM that writes, beside a plain copy of its disk.

testing/bench/backups.py --program target/release/stillpoint --size 1T --data-mib 4096
"""

import argparse
import json
import os
import re
import shutil
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from versus import system
from versus.lab import Api, lab_up
from versus.results import summary

RUNS = 3
WRITE_KIB = 64


def make_disk(path: Path, size: str, data_mib: int) -> None:
    with path.open("wb") as disk:
        for _ in range(data_mib):
            disk.write(os.urandom(1 << 20))
        os.fsync(disk.fileno())
    system.run("truncate -s", size, path)


def flushed(status: Path) -> int:
    line = system.run("dd iflag=direct bs=4096 count=1", f"if={status}")
    found = re.search(r"flushed=(\d+)", line)
    return int(found[1]) if found else 0


def measure(options: argparse.Namespace, folder: Path, api: Api) -> None:
    vms, saved = folder / "vms", folder / "saved"
    figures: dict[str, list[float]] = defaultdict(list)
    program = f"{options.program} --json --config {folder}/lab/lab.json"

    def timed(name: str, command: str) -> Any:
        began = time.perf_counter()
        said = system.run(command)
        figures[f"{name}, ms"].append((time.perf_counter() - began) * 1e3)
        return json.loads(said or "null")

    def note_writes(name: str) -> None:
        before = flushed(vms / "status")
        time.sleep(2)
        kib = (flushed(vms / "status") - before) * WRITE_KIB
        figures[f"guest's writes {name}, MiB/s"].append(kib / 1024 / 2)

    make_disk(vms / "status", "1M", 0)
    make_disk(vms / "data", options.size, options.data_mib)
    vm = {
        "kernel": str(options.guest / "vmlinuz"),
        "initrd": str(options.guest / "initrd"),
        "cmdline": f"quiet data_mib={options.data_mib} data_kib_s={options.write_kib_s}",
        "disks": [{"path": str(vms / name)} for name in ("status", "data")],
    }
    shape = {"vcpus": 1, "memory": "128MiB", "machine": "qemu", "host": "host-0"}
    api.call("POST", "/v1/guests", {"name": "g", "vm": vm, **shape})
    system.wait_until("the guest writes", lambda: flushed(vms / "status"), 300)
    for _ in range(RUNS):
        copy = f"qemu-img convert -U -T none -t writeback -O qcow2 {vms}/data {saved}"
        timed("qemu-img convert", copy)
        saved.unlink()
        for kind in ("full", "incremental"):
            note_writes("with no backup")
            backup = timed(kind, f"{program} backup take g {saved}")
            figures[f"{kind}, MiB"].append(backup["disks"][1]["file_bytes"] / (1 << 20))
            figures["hold, ms"].append(backup["hold_ms"])
        twin = timed(
            "restore", f"{program} backup restore {saved} --host host-1 --name t"
        )
        system.run(f"{program} guest delete t")
        for disk in twin["vm"]["disks"]:
            Path(disk["path"]).unlink()
        shutil.rmtree(saved)
        unread = api.call("POST", "/v1/guests/g/backups")["id"]
        note_writes("beside an unread backup")
        api.call("DELETE", f"/v1/guests/g/backups/{unread}")
    for name, values in figures.items():
        print(f"{name}: {summary(values)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--program", type=Path, default="target/release/stillpoint")
    parser.add_argument("--guest", type=Path, default="target/guest")
    parser.add_argument("--size", default="1G")
    parser.add_argument("--data-mib", type=int, default=64)
    parser.add_argument("--write-kib-s", type=int, default=2048, help="-1 is flat out")
    options = parser.parse_args()
    options.guest = options.guest.resolve()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "vms").mkdir()
        flags = (f"--vm-folder={it}" for it in (folder / "vms", options.guest))
        with lab_up(options.program, folder, 2, *flags) as lab:
            measure(options, folder, Api(lab["api"][0], lab))


if __name__ == "__main__":
    main()
