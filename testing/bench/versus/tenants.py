"""PostgreSQL, Redis, a JVM and nginx, each in a Debian VM of `tenants/build`.

They take minutes to warm, so each contender boots its own once and moves them back and forth.
They are paused while it is another's turn.
"""

import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from . import system, vms
from .cases import TENANT, TENANT_CORES, TENANTS, Figures, Move
from .linux import CMDLINE, Linux
from .qemu import host as qemu
from .qemu.migrate import Tuning

# A tenant counts as warm once it has given so many answers.
WARM_ANSWERS = 200
# It runs for so long before each move.
RUNS_BEFORE_S = 2


class Tenant(Linux):
    @property
    def cmdline(self) -> str:
        return f"{CMDLINE} root=LABEL=tenant rw init=/tenant/init tenant={self.name}"

    def check_is_whole(self) -> None:
        """Its client has checked every answer, and now checks a sample and all its writes."""
        verified = self.status()["verified"]
        self.order("verify")
        self.wait_for("verified", verified + 1)
        super().check_is_whole()


def clone_all(folder: Path, images: Path) -> list[Tenant]:
    tenants, base = [], images / "base.raw"
    for name in TENANTS:
        clone = folder / f"{name}.qcow2"
        tenants.append(Tenant(folder, name, TENANT, built=images, clone=(clone, base)))
        system.run("qemu-img create -f qcow2 -F raw -b", base, clone)
    return tenants


@contextmanager
def running(host: qemu.Host | vms.Host) -> Iterator[None]:
    host.resume()
    time.sleep(RUNS_BEFORE_S)
    yield
    host.pause()


class Tenants:
    """Every contender's, until `stack` closes."""

    def __init__(
        self, stack: ExitStack, images: Path, programs: dict[str, Path]
    ) -> None:
        def new_folder() -> Path:
            return Path(
                stack.enter_context(tempfile.TemporaryDirectory(prefix="versus-"))
            )

        system.keep_to_cores(TENANT_CORES)
        folder = new_folder()
        self._qemu = qemu.Host(stack, folder, clone_all(folder, images))
        self._labs = {}
        for name, program in programs.items():
            lab = vms.fleet(program, new_folder(), 2, f"--vm-folder={images}")
            fleet = stack.enter_context(lab)
            self._labs[name] = vms.Host(fleet, clone_all(fleet.folder, images))
        hosts: list[qemu.Host | vms.Host] = [self._qemu, *self._labs.values()]
        for guest in (guest for host in hosts for guest in host.guests):
            guest.wait_for("answers", WARM_ANSWERS)
        for host in hosts:
            host.pause()

    def by_qemu(self, move: Move, tuning: Tuning, _folder: Path) -> Figures:
        with running(self._qemu):
            return self._qemu.empty(move, tuning)

    def by_stillpoint(self, name: str, move: Move, _folder: Path) -> Figures:
        host = self._labs[name]
        host.set_link(move)
        with running(host):
            return host.empty(move)
