"""One QEMU process, running the load in guest.c or the Linux guest."""

import itertools
import json
import os
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from ..cases import MIB, PAGE, Load
from ..linux import Linux
from ..system import run, wait_until
from .qmp import Json, Monitor

QEMU = os.environ.get("STILLPOINT_QEMU", "qemu-system-x86_64")
SOURCES = Path(__file__).resolve().parent
STATUS_ADDRESS = 2 * MIB  # as in guest.c
DATA_ADDRESS = 4 * MIB
SERIAL_NUMBERS = itertools.count()


def require_version() -> None:
    version = run(QEMU, "--version").split()[3]
    if int(version.partition(".")[0]) < 10:
        sys.exit(
            f"QEMU {version} can lose writes under emulation; run testing/guest/install-qemu"
        )


def pages(load: Load, share: float) -> int:
    usable = (load.memory_mib - 1) * MIB - DATA_ADDRESS  # firmware keeps the top MiB
    return int(min(share * load.memory_mib * MIB, usable)) // PAGE


def slice_pages(load: Load) -> int:
    return max(1, pages(load, load.working_set) // load.vcpus)


def build_kernel(load: Load, folder: Path) -> Path:
    rate = load.dirty_mib_s
    defines = {
        "VCPUS": load.vcpus,
        "FILL_PAGES": pages(load, load.fill),
        "SLICE_PAGES": slice_pages(load),
        "RATE": -1 if rate is None else round(rate * MIB / PAGE / load.vcpus),
        "SKEW": load.skew,
        "WRITE_BYTES": load.write_bytes,
    }
    kernel = folder / f"guest-{hash(load):x}.elf"
    if not kernel.exists():
        run(
            "gcc -m32 -O2 -Wall -ffreestanding -nostdlib -static -fno-pie -no-pie"
            " -fno-stack-protector -fcf-protection=none -mgeneral-regs-only"
            " -Wl,-Ttext-segment=0x100000,--build-id=none",
            *(f"-D{name}={value}" for name, value in defines.items()),
            *(SOURCES / "boot.S", SOURCES / "guest.c", "-o", kernel),
        )
    return kernel


def bare_arguments(load: Load, folder: Path) -> list[str]:
    return [
        "-accel",
        "tcg,thread=multi",
        "-machine",
        "pc",
        "-kernel",
        str(build_kernel(load, folder)),
        # It keeps first-touch page faults, which vary widely, out of the timings.
        "-mem-prealloc",
    ]


def linux_arguments(guest: Linux) -> list[str]:
    """The machine that Stillpoint makes."""

    def image(driver: str, path: Path) -> Json:
        file = {"driver": "file", "filename": str(path)}
        return {"driver": driver, "cache": {"direct": True}, "file": file}

    disks = [image("raw", guest.disk)]
    if guest.clone:
        clone, base = guest.clone
        disks += [image("qcow2", clone) | {"backing": image("raw", base)}]
    flags = [
        ("-accel", "tcg,thread=multi,tb-size=64"),
        ("-cpu", "Westmere"),
        ("-machine", "q35,sata=off,smbus=off,suppress-vmdesc=on"),
        ("-name", f"{guest.name},debug-threads=on"),
        ("-kernel", str(guest.built / "vmlinuz")),
        ("-initrd", str(guest.built / "initrd")),
        ("-append", guest.cmdline),
        ("-device", "pvpanic"),
        ("-device", "virtio-balloon-pci,free-page-reporting=on"),
        ("-chardev", f"file,id=serial,append=on,path={guest.console}"),
        ("-serial", "chardev:serial"),
    ]
    for number, disk in enumerate(disks):
        flags += [("-blockdev", json.dumps(disk | {"node-name": f"disk{number}"}))]
        flags += [("-device", f"virtio-blk-pci,drive=disk{number}")]
    return list(itertools.chain(*flags))


class Vm:
    """One QEMU process, killed when `stack` closes."""

    def __init__(
        self, stack: ExitStack, folder: Path, load: Load, *extra: str, monitors: int = 1
    ) -> None:
        self.load = load
        self._stem = folder / f"vm{next(SERIAL_NUMBERS)}"
        command = [QEMU, "-nodefaults"]
        command += [
            "-display",
            "none",
            "-m",
            str(load.memory_mib),
            "-smp",
            str(load.vcpus),
        ]
        command += [*extra, *([] if load.is_linux else bare_arguments(load, folder))]
        pairs = [socket.socketpair() for _ in range(monitors)]
        for index, (_, theirs) in enumerate(pairs):
            command += ["-chardev", f"socket,id=qmp{index},fd={theirs.fileno()}"]
            command += ["-mon", f"chardev=qmp{index},mode=control"]
        with self._stem.with_suffix(".log").open("w") as log:
            descriptors = [theirs.fileno() for _, theirs in pairs]
            self.process = subprocess.Popen(command, stderr=log, pass_fds=descriptors)
        stack.callback(self.process.wait)
        stack.callback(self.process.kill)
        for _, theirs in pairs:
            theirs.close()
        self.monitors = [Monitor(stack.enter_context(ours)) for ours, _ in pairs]
        self.qmp = self.monitors[0]
        try:
            for monitor in self.monitors:
                monitor.call("qmp_capabilities")
        except ConnectionError:
            sys.exit(f"QEMU did not start: {self.last_error()}")
        self._vcpu_threads = [
            cpu["thread-id"] for cpu in self.qmp.call("query-cpus-fast")
        ]

    def last_error(self) -> str:
        return self._stem.with_suffix(".log").read_text().strip().rpartition("\n")[2]

    def read_words(self, address: int, size: int) -> memoryview:
        dump = self._stem.with_suffix(".dump")
        self.qmp.call("pmemsave", {"val": address, "size": size, "filename": str(dump)})
        data = dump.read_bytes()
        dump.unlink()
        return memoryview(data).cast("I")

    def wait_for_boot(self) -> None:
        wait_until(
            "it boots", lambda: self.read_words(STATUS_ADDRESS, 4)[0] == self.load.vcpus
        )

    def writes(self) -> list[int]:
        """Each vCPU's own count of its writes."""
        return list(self.read_words(STATUS_ADDRESS + 64, 64 * self.load.vcpus)[::16])

    def unaccounted_writes(self) -> int:
        """Stop the guest; return the writes that it counted less those that its memory shows."""
        self.qmp.call("stop")
        base_sum = self.read_words(STATUS_ADDRESS, 8)[1]
        words = self.read_words(
            DATA_ADDRESS, slice_pages(self.load) * self.load.vcpus * PAGE
        )
        shown = sum(words[:: self.load.write_bytes // 4]) - base_sum
        difference = (sum(self.writes()) - shown + 2**31) % 2**32 - 2**31
        # A vCPU may be stopped between making a write and counting it.
        return 0 if -self.load.vcpus <= difference <= 0 else difference

    def state(self) -> str:
        return str(self.qmp.call("query-status")["status"])

    def cpu_s_outside_vcpus(self) -> float:
        def ticks(folder: str) -> int:
            fields = Path(folder, "stat").read_text().rpartition(")")[2].split()
            return int(fields[11]) + int(fields[12])

        root = f"/proc/{self.process.pid}"
        in_vcpus = sum(ticks(f"{root}/task/{thread}") for thread in self._vcpu_threads)
        return (ticks(root) - in_vcpus) / os.sysconf("SC_CLK_TCK")
