"""The Linux guest of testing/guest: its files, and what it says on its disk."""

import mmap
import os
import sys
from dataclasses import dataclass
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen

from .cases import DISK_BYTES, MIB, PAGE, REWRITTEN_MIB, Load
from .system import wait_until

BUILT = Path(
    os.environ.get("STILLPOINT_TEST_GUEST")
    or Path(__file__).resolve().parents[3] / "target/guest"
).resolve()
KERNEL_MIB = 112
BOOT_WITHIN_S = 900
# An emulated guest on a busy machine must not take its clock for broken.
CMDLINE = "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable"


def parse_status(line: bytes) -> dict[str, int]:
    pairs = (word.partition("=") for word in line.rstrip(b"\0").decode().split())
    return {key: int(value) for key, _, value in pairs}


@dataclass
class Linux:
    """One guest, whichever QEMU runs it."""

    folder: Path
    name: str
    load: Load
    address: str = ""
    # The folder of its kernel.
    built: Path = BUILT
    # A second disk, which is a qcow2 clone, and its raw base.
    clone: tuple[Path, Path] | None = None

    def __post_init__(self) -> None:
        if not (self.built / "vmlinuz").exists():
            sys.exit(f"no guest is in {self.built}; run testing/bench/prepare")
        self.disk = self.folder / f"{self.name}.disk"
        self.console = self.folder / f"{self.name}.console"
        self.disk.touch(exist_ok=False)
        os.truncate(self.disk, MIB)

    @property
    def cmdline(self) -> str:
        load = self.load
        rate = -1 if load.dirty_mib_s is None else round(load.dirty_mib_s)
        data = f" data_mib={REWRITTEN_MIB} " + (
            "data_write_kib=1024 data_kib_s=-1"
            if load.disk_kib_s is None
            else f"data_write_kib=4 data_kib_s={load.disk_kib_s}"
        )
        return (
            f"{CMDLINE} check_mib={int((load.memory_mib - KERNEL_MIB) * load.fill)}"
            f" write_mib_s={rate} random_percent={load.random_percent}"
            f" address={self.address}{data if load.disk_mib else ''}"
        )

    def make_data_disk(self, path: Path) -> None:
        files = ["tar", "-cC", "/usr", "bin", "share", "lib"]
        command = files if self.load.has_system_files else ["cat", "/dev/urandom"]
        with (
            path.open("xb") as disk,
            Popen(command, stdout=PIPE, stderr=DEVNULL) as source,
        ):
            assert source.stdout
            disk.seek(REWRITTEN_MIB * MIB)
            for _ in range(self.load.disk_mib):
                disk.write(source.stdout.read(MIB))
            disk.truncate(DISK_BYTES)
            os.fsync(disk)

    def warm_up(self) -> None:
        self.wait_for("flushed", 4 * REWRITTEN_MIB)

    def count_wrong_blocks(self) -> int:
        """It reads all that it rewrites of its second disk."""
        self.order("verify")
        self.wait_for("verified", 1)
        return self.status()["errors"]

    def _transfer(self, offset: int, text: bytes | None = None) -> bytes:
        """Past the page cache, as QEMU goes."""
        disk = os.open(self.disk, os.O_RDWR | os.O_DIRECT)
        try:
            with mmap.mmap(-1, PAGE) as block:
                block.write(text or b"")
                (os.pwritev if text else os.preadv)(disk, [block], offset)
                return block[:]
        finally:
            os.close(disk)

    def status(self) -> dict[str, int]:
        """Empty until it has booted once."""
        return parse_status(self._transfer(0))

    def disk_content(self) -> list[bytes]:
        return [self._transfer(offset) for offset in range(0, MIB, PAGE)]

    def wait_for(self, count: str, least: int) -> None:
        def has_enough() -> bool:
            if self.console.exists() and b"Kernel panic" in self.console.read_bytes():
                raise self._damage()
            return self.status().get(count, 0) >= least

        wait_until(f"{self.name} has {count}={least}", has_enough, BOOT_WITHIN_S, 0.05)

    def order(self, order: str) -> None:
        """Returns once the guest has taken it."""
        number = self.status()["orders"] + 1
        self._transfer(PAGE, f"{number} {order}".encode())
        self.wait_for("orders", number)

    def check_is_whole(self) -> None:
        """Waits until it has gone through its disk's checks again."""
        self.order("nothing")
        console = self.console.read_text(errors="replace")
        if self.status()["errors"] or "CORRUPT" in console or "panic" in console:
            raise self._damage()

    def _damage(self) -> RuntimeError:
        console = self.console.read_text(errors="replace")[-2000:]
        return RuntimeError(f"{self.name} is damaged: {self.status()}\n{console}")
