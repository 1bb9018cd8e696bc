"""The storm's VMs, and the client that asks each for its status. They run testing/guest."""

import os
import socket
import threading
import time
from dataclasses import dataclass, field

from audit.record import Call, Json, Recorder
from audit.vms.site import BRIDGE, NAME_KEY, Site

PORT = 7000
MEMORY_MIB = 128
# The first disk has the count of flushed writes, and the second must have those writes.
DISKS_MIB = {"status": 1, "data": 8}
ASK_EVERY_S, ASK_FOR_S = 0.1, 0.7


@dataclass(frozen=True)
class Vm:
    name: str
    host: str
    local: tuple[str, ...] = ()  # Which of its disks.
    rules: Json = field(default_factory=dict)
    from_libvirt: bool = False
    format: str = "raw"

    @property
    def address(self) -> str:
        return f"10.0.0.{10 + CAST.index(self)}"

    @property
    def cmdline(self) -> str:
        return (
            "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable "
            f"{NAME_KEY}={self.name} address={self.address}/24 check_mib=4 write_mib_s=1 "
            f"data_mib={DISKS_MIB['data']} data_kib_s=200 data_write_kib=4"
        )

    def definition(self, site: Site) -> Json:
        disks = [
            {"path": str(site.shared / file), "size": f"{size}MiB", "format": self.format}
            | ({"path": file, "storage": "local"} if disk in self.local else {})
            for disk, size in DISKS_MIB.items()
            for file in [f"{self.name}.{disk}"]
        ]
        vm = {
            "kernel": str(site.shared / "vmlinuz"),
            "initrd": str(site.shared / "initrd"),
            "cmdline": self.cmdline,
            "serial_log": str(site.shared / f"{self.name}.console"),
            "accelerator": "tcg",
            "disks": disks,
            "nics": [{"bridge": BRIDGE}],
        }
        size = {"vcpus": 1, "memory": f"{MEMORY_MIB}MiB"}
        return (
            {"name": self.name, "host": self.host, "machine": "qemu", "vm": vm} | size | self.rules
        )

    def write_domain(self, site: Site) -> str:
        """Makes its files, and returns the path of its XML."""
        disks = ""
        for letter, (disk, size) in zip("ab", DISKS_MIB.items(), strict=True):
            folder = site.local_folder(self.host) if disk in self.local else site.shared
            path = folder / f"{self.name}.{disk}"
            path.touch()
            os.truncate(path, size << 20)
            disks += (
                "<disk type='file'><driver name='qemu' type='raw' cache='none'/>"
                f"<source file='{path}'/><target dev='vd{letter}' bus='virtio'/></disk>"
            )
        xml = site.shared / f"{self.name}.xml"
        xml.write_text(
            f"<domain type='qemu'><name>{self.name}</name><vcpu>1</vcpu>"
            f"<memory unit='MiB'>{MEMORY_MIB}</memory>"
            f"<os><type arch='x86_64' machine='q35'>hvm</type><cmdline>{self.cmdline}</cmdline>"
            f"<kernel>{site.shared}/vmlinuz</kernel><initrd>{site.shared}/initrd</initrd></os>"
            f"<features><acpi/></features><cpu><model>Westmere</model></cpu><devices>{disks}"
            f"<interface type='bridge'><source bridge='{BRIDGE}'/><model type='virtio'/></interface>"
            f"<serial type='file'><source path='{site.shared}/{self.name}.console' append='on'/>"
            "</serial></devices></domain>"
        )
        return str(xml)


RESTARTS = {"restart": "on-failure"}
CAST = (
    Vm("half-local", "host-1", ("data",), RESTARTS),
    Vm("all-local", "host-2", ("status", "data"), format="qcow2"),
    Vm("shared", "host-2", rules=RESTARTS),
    Vm("stays", "host-0", ("data",), {"pinned": True, "if_pinned": "shutdown"}),
    Vm("blocks", "host-3", rules={"pinned": True} | RESTARTS),
    Vm("domain-shared", "host-0", from_libvirt=True),
    Vm("domain-local", "host-1", ("data",), from_libvirt=True),
)


class Tenant:
    """A VM's own client. Each question is recorded as the call `ask`, with the VM's name."""

    def __init__(self, vm: Vm, recorder: Recorder) -> None:
        self.latest: Call | None = None  # That was answered.
        self._vm, self._recorder = vm, recorder
        self._connection: socket.socket | None = None
        self._lock = threading.Lock()

    def keep_asking(self, over: threading.Event) -> None:
        while not over.wait(ASK_EVERY_S):
            self.ask()

    def has_answered(self, since: float) -> bool:
        return self.latest is not None and self.latest.sent > since

    def ask(self, order: str = "") -> Call:
        with self._lock:
            sent, status, reply = time.monotonic(), 200, {}
            try:
                reply = self._exchange(order)
            except (OSError, ValueError) as error:
                status, reply = 0, {"no_answer": repr(error)}
                if self._connection:
                    self._connection.close()
                self._connection = None
            done = time.monotonic()
            call = Call("ask", self._vm.name, "tenant", {}, sent, done, 0, status, "", reply, "")
            self._recorder.add(call)
            self.latest = call if call.ok else self.latest
            return call

    def _exchange(self, order: str) -> Json:
        if not self._connection:
            self._connection = socket.create_connection((self._vm.address, PORT), ASK_FOR_S)
        self._connection.sendall(f"{order}\n".encode())
        line = self._connection.recv(4096).decode()
        if not line.endswith("\n"):
            raise ValueError(f"half an answer: {line}")
        return {key: int(value) for key, value in (word.split("=") for word in line.split())}
