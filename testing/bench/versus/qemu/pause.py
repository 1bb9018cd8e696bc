"""Times QEMU's `stop`."""

from contextlib import ExitStack
from pathlib import Path

from ..cases import Figures, Load, time_pauses
from .vm import Vm


def measure(load: Load, folder: Path) -> Figures:
    with ExitStack() as stack:
        vm = Vm(stack, folder, load)
        vm.wait_for_boot()
        return time_pauses(
            pause=lambda: vm.qmp.call("stop"), resume=lambda: vm.qmp.call("cont")
        )
