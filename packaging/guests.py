"""The guests of an upgrade check: stand-ins, and real VMs that check their own memory and disks."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

from mixed_lab import Lab, require, start_lab, until

BUILT_GUEST = Path(__file__).resolve().parent.parent / "target" / "guest"
TEST_GUEST = Path(os.environ.get("STILLPOINT_TEST_GUEST", BUILT_GUEST))
BLOCK_BYTES = 4096
BOOT_S = 300


def run_state(guest: Any) -> Any:
    pauses = [(hold["epoch"], hold["holder"]) for hold in guest["holds"] if hold["kind"] == "pause"]
    return guest["id"], guest["state"], guest["suspended_at"], pauses


def show(lab: Lab, names: Sequence[str]) -> list[Any]:
    return [lab.run(f"guest show {name}") for name in names]


def require_states(lab: Lab, before: list[Any]) -> list[Any]:
    after = show(lab, [it["name"] for it in before])
    for was, guest in zip(before, after, strict=True):
        require(run_state(guest) == run_state(was), f"{was['name']} changed its state: {guest}")
    return after


def require_unchanged(lab: Lab, before: list[Any]) -> None:
    until("the guests answer", lambda: show(lab, [it["name"] for it in before]))
    after = require_states(lab, before)
    require([it["pid"] for it in after] == [it["pid"] for it in before], "processes changed")


def set_going(lab: Lab, name: str) -> None:
    """Ends whatever stops the guest, which must then step."""
    guest = lab.run(f"guest show {name}")
    for epoch, _ in run_state(guest)[-1]:
        lab.run(f"guest resume {name} --epoch {epoch}")
    if guest["suspended_at"] is not None:
        lab.run(f"guest wake {name} --epoch {guest['suspended_at']}")
    if guest["state"] == "stopped":
        lab.run(f"guest start {name}")
    until(f"{name} steps", lambda: lab.run(f"guest show {name}")["steps"] != guest["steps"])


def read_status(image: Path) -> dict[str, int]:
    with image.open("rb") as disk:
        line = disk.read(BLOCK_BYTES).split(b"\0")[0].decode()
    return {key: int(count) for key, count in (it.split("=") for it in line.split())}


class StandIns:
    KINDS = ("running", "paused", "suspended")

    def __init__(self, lab: Lab) -> None:
        self.lab = lab

    def create(self, guests: Sequence[tuple[str, str, str]]) -> None:
        """Takes a name, a kind and a host for each."""
        for name, state, host in guests:
            size = "--memory 8MiB --write-rate 2MiB/s"
            self.lab.run(f"guest create {name} --host {host} --state {state} {size}")

    def require_sound(self, name: str) -> None:
        """It must step, with whole memory and one history."""
        set_going(self.lab, name)
        sums = self.lab.run(f"guest checksum {name}")
        require(sums["memory"] == sums["running"], f"the memory of {name} differs from its sum")
        self.lab.require_one_history(self.lab.run(f"guest show {name}"))


class Vms:
    """A kind is a state and, after dashes, any of `local`, `uefi` and `i440fx`.

    The state `asleep` is ACPI's S3. Each VM has a card on each bridge that the lab was given.
    """

    KINDS = ("running-local-uefi", "running", "paused-local", "stopped-local")

    def __init__(self, lab: Lab, folder: Path, bridges: Sequence[str]) -> None:
        self.lab, self.folder, self.bridges = lab, folder, bridges
        self.boots: dict[str, int] = {}

    def define(self, name: str, host: str, flags: str, settings: str = "") -> None:
        files = f"--kernel {self.folder}/vmlinuz --initrd {self.folder}/initrd"
        self.lab.run(
            f"guest create {name} --host {host} --machine qemu --accelerator tcg --vcpus 1 "
            f"{files} --compare-memory {flags} --cmdline",
            f"console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable {settings}",
        )

    def create(self, guests: Sequence[tuple[str, str, str]]) -> None:
        for name, kind, host in guests:
            home = "local:" if "local" in kind else ""
            path = name if home else self.folder / name
            flags = f"--disk {self.folder / name}.status,size=1MiB"
            flags += f" --disk {home}qcow2:{path}.qcow2,size=8MiB --memory "
            uefi = f"256MiB --firmware uefi --nvram {home}{path}.nvram"
            flags += uefi if "uefi" in kind else "128MiB"
            flags += " --machine-type pc-i440fx-10.0" if "i440fx" in kind else ""
            flags += "".join(f" --nic {bridge}" for bridge in self.bridges)
            self.define(name, host, flags, "data_mib=4 data_kib_s=256")
        for name, kind, _ in guests:
            self.await_count(name, "flushed", 1)
            state = kind.split("-")[0]
            self.boots[name] = 2 if state == "stopped" else 1
            verbs = {"paused": "pause", "suspended": "suspend", "stopped": "shutdown"}
            if state in verbs:
                self.lab.run(f"guest {verbs[state]} {name}")
            elif state == "asleep":
                self.order(name, "suspend")
                until(f"{name} sleeps", lambda: self.lab.run(f"guest show {name}")["suspended_at"])  # noqa: B023

    def status(self, name: str) -> dict[str, int]:
        return read_status(self.folder / f"{name}.status")

    def await_count(self, name: str, key: str, least: int) -> None:
        until(f"{name} has {key}={least}", lambda: self.status(name).get(key, 0) >= least, BOOT_S)

    def order(self, name: str, order: str) -> None:
        line = f"{self.status(name)['orders'] + 1} {order}".encode()
        with (self.folder / f"{name}.status").open("r+b") as disk:
            os.pwrite(disk.fileno(), line.ljust(BLOCK_BYTES, b"\0"), BLOCK_BYTES)

    def require_sound(self, name: str) -> None:
        """It must find all that it wrote, and have booted only when it was told to."""
        set_going(self.lab, name)
        self.await_count(name, "boots", self.boots[name])
        verified = self.status(name)["verified"]
        self.order(name, "verify")
        self.await_count(name, "verified", verified + 1)
        status = self.status(name)
        require((status["errors"], status["boots"]) == (0, self.boots[name]), f"{name}: {status}")

    def require_restored(self, name: str) -> None:
        """A VM from a backup checks the latest writes as it boots, and only then writes again."""
        image = self.lab.run(f"guest show {name}")["vm"]["disks"][0]["path"]
        copy = self.folder / f"{name}.status"

        def status() -> dict[str, int]:
            subprocess.run(["qemu-img", "convert", "-U", "-f", "qcow2", image, copy], check=True)
            return read_status(copy)

        until(f"{name} boots", lambda: status()["boots"] == 2, BOOT_S)
        flushed = status()["flushed"]
        until(f"{name} writes", lambda: status()["flushed"] > flushed)
        require(status()["errors"] == 0, f"{name}: {status()}")


@contextmanager
def stand_ins(old: str, new: str, flags: Sequence[str]) -> Iterator[StandIns]:
    with start_lab(old, new, flags) as lab:
        yield StandIns(lab)


@contextmanager
def vms(old: str, new: str, flags: Sequence[str]) -> Iterator[Vms]:
    require((TEST_GUEST / "vmlinuz").exists(), f"run testing/guest/build to make {TEST_GUEST}")
    bridges = [bridge for flag, bridge in pairwise(flags) if flag == "--vm-bridge"]
    with tempfile.TemporaryDirectory(prefix="mixed-vms-") as folder:
        for file in ("vmlinuz", "initrd"):
            shutil.copy(TEST_GUEST / file, folder)
        with start_lab(old, new, [*flags, "--vm-folder", folder]) as lab:
            yield Vms(lab, Path(folder), bridges)
