"""Two QEMU processes, set up for a migration."""

from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from ..cases import Load
from ..system import run
from .qmp import Json
from .vm import Vm

UNCAPPED = 1 << 40  # bytes/s
ENDED = ("completed", "failed", "cancelled")
# GnuTLS would choose AES-256.
FASTEST_CIPHER = "NORMAL:-CIPHER-ALL:+AES-128-GCM"


@dataclass
class Settings:
    capabilities: dict[str, bool] = field(default_factory=dict)
    parameters: Json = field(default_factory=dict)


class Pair:
    """A source, and a destination that listens for it on loopback."""

    def __init__(
        self,
        stack: ExitStack,
        folder: Path,
        load: Load,
        settings: Settings,
        *extra: str,
        monitors: int = 1,
        tls: Path | None = None,
        own: tuple[Sequence[str], Sequence[str]] = ((), ()),
    ) -> None:
        """Both get the `extra` arguments, and each its `own`."""
        self.source = Vm(stack, folder, load, *extra, *own[0], monitors=monitors)
        incoming = [*extra, *own[1], "-incoming", "defer"]
        self.destination = Vm(stack, folder, load, *incoming)
        self._uri = connect(self.source, self.destination, settings, tls)

    def start(self) -> None:
        self.source.qmp.call("migrate", {"uri": self._uri})


def connect(source: Vm, destination: Vm, settings: Settings, tls: Path | None) -> str:
    """Sets both up, and returns where the destination listens."""
    states = {"events": True, **settings.capabilities}
    capabilities = [{"capability": name, "state": on} for name, on in states.items()]
    for vm, endpoint in ((source, "client"), (destination, "server")):
        vm.qmp.call("migrate-set-capabilities", {"capabilities": capabilities})
        vm.qmp.call("migrate-set-parameters", settings.parameters)
        if tls:
            credentials = {
                "qom-type": "tls-creds-x509",
                "id": endpoint,
                "endpoint": endpoint,
                "dir": str(tls),
                "priority": FASTEST_CIPHER,
            }
            vm.qmp.call("object-add", credentials)
            vm.qmp.call("migrate-set-parameters", {"tls-creds": endpoint})
    destination.qmp.call("migrate-incoming", {"uri": "tcp:127.0.0.1:0"})
    port = destination.qmp.call("query-migrate")["socket-address"][0]["port"]
    return f"tcp:127.0.0.1:{port}"


def make_certificates(folder: Path) -> Path:
    """A throwaway CA and certificates for mutual TLS, under the names that QEMU expects."""
    request = (
        "openssl req -x509 -nodes -days 2 -newkey ec -pkeyopt ec_paramgen_curve:P-256"
    )
    ca, ca_key = folder / "ca-cert.pem", folder / "ca-key.pem"
    run(
        f"{request} -subj /CN=ca -addext keyUsage=keyCertSign",
        "-out",
        ca,
        "-keyout",
        ca_key,
    )
    for role in ("server", "client"):
        run(
            f"{request} -subj /CN={role} -addext basicConstraints=CA:FALSE"
            f" -addext extendedKeyUsage={role}Auth -addext subjectAltName=IP:127.0.0.1"
            " -addext keyUsage=digitalSignature,keyEncipherment",
            *("-CA", ca, "-CAkey", ca_key),
            *(
                "-out",
                folder / f"{role}-cert.pem",
                "-keyout",
                folder / f"{role}-key.pem",
            ),
        )
    return folder
