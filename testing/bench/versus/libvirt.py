"""Hosts that each have a libvirt, in namespaces of their own, and the stock domains that those run."""

import base64
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from uuid import uuid4

from . import system
from .linux import BUILT, Linux
from .vms import Fleet

TESTING = Path(__file__).resolve().parents[2]
FIXTURES = TESTING / "system/cluster/vms/libvirt"
# As docs/from-libvirt.md has them. libvirt runs its QEMUs as another user, and takes their files.
DAEMONS_USER = 65534
CAPABILITIES = "+net_admin,+kill,+sys_ptrace,+dac_read_search"
# With Microsoft's keys the firmware would refuse the test guest's kernel.
KEYLESS = (
    "firmware.feature0.name=enrolled-keys,firmware.feature0.enabled=no,"
    "firmware.feature1.name=secure-boot,firmware.feature1.enabled=yes"
)


class Machine:
    """It ends with this program. Its bridge br0 has its address, and is joined to the switch."""

    def __init__(self, number: int, ends: ExitStack) -> None:
        self.name, self.address = f"host-{number}", f"10.0.0.{10 + number}"
        shell = subprocess.Popen(
            [TESTING / "guest/with-libvirt", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"LIBVIRT_QEMU_USER": "libvirt-qemu"},
        )
        ends.enter_context(shell)
        assert shell.stdout and shell.stdout.readline(), "libvirtd does not start"
        children = Path(f"/proc/{shell.pid}/task/{shell.pid}/children")
        self.pid = int(children.read_text())
        self.enter = f"nsenter --target {self.pid} --mount --net --pid"
        system.run(
            f"ip link add port{number} master switch up type veth peer name up0 netns {self.pid}"
        )
        # As udev has it.
        self.run("mount -t tmpfs tmpfs /dev/net")
        self.run("mknod -m 666 /dev/net/tun c 10 200")
        self.run("ip link set up0 master br0 up")
        self.run(f"ip link set br0 address 02:00:00:00:00:{10 + number}")
        self.run(f"ip address add {self.address}/16 dev br0")
        # The libvirt of a real host has long since tried its QEMUs.
        self.virsh("capabilities")

    def run(self, command: str, *arguments: object) -> str:
        return system.run(f"{self.enter} {command}", *arguments).strip()

    def virsh(self, command: str, *arguments: object) -> str:
        return self.run(f"virsh -q -c qemu:///system {command}", *arguments)

    def domains(self) -> list[str]:
        return self.virsh("list --all --name").split()


class Site:
    def __init__(self, program: Path, folder: Path, ends: ExitStack) -> None:
        self.folder, self._ends = folder, ends
        self.program = shutil.copy(program, folder / "stillpoint")
        self.vms = folder / "vms"
        self.vms.mkdir()
        for name in ("vmlinuz", "initrd-devices"):
            shutil.copy(BUILT / name, self.vms)
        system.run("ip link add switch address 02:00:00:00:00:01 up type bridge")
        system.run("ip address add 10.0.0.1/16 dev switch")
        own = folder / "controller"
        system.run(f"{self.program} init --address 10.0.0.1 --dir {own}")
        self._start(
            "controller", f"{self.program} controller --config {own}/controller.toml"
        )
        self.client = f"{self.program} --config {own}/client.json"
        config = json.loads((own / "client.json").read_text())
        self.api = Fleet(config | {"ca": str(own / "ca.pem")}, self.vms)
        system.wait_until("the controller answers", self._answers, every_s=0.2)

    def _answers(self) -> bool:
        listing = f"{self.client} host list".split()
        return not subprocess.run(listing, capture_output=True, check=False).returncode

    def _start(self, name: str, command: str) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            daemon = subprocess.Popen(command.split(), stdout=log, stderr=log)
        self._ends.callback(daemon.kill)

    def add_host(self, number: int) -> Machine:
        machine = Machine(number, self._ends)
        own = self.folder / machine.name
        invitation = self.cli(f"invite {machine.name} --address {machine.address}")
        machine.run(f"{self.program} join --dir {own}", invitation.strip())
        system.run(f"chown -R {DAEMONS_USER} {own}")
        self._start(
            machine.name,
            f"{machine.enter} setpriv --reuid {DAEMONS_USER} --regid {DAEMONS_USER} "
            f"--clear-groups --inh-caps {CAPABILITIES} --ambient-caps {CAPABILITIES} "
            f"{self.program} host --config {own}/host.toml --vm-folder {self.vms} "
            "--vm-bridge br0 --libvirt-uri qemu:///system",
        )
        return machine

    def await_hosts(self, count: int) -> None:
        def are_up() -> bool:
            hosts = self.api.call("GET", "hosts")["hosts"]
            return (
                sum(it["state"] == "up" and bool(it["qemu"]) for it in hosts) == count
            )

        system.wait_until("all hosts are up", are_up, 180, 0.2)

    def cli(self, command: str, *arguments: object) -> str:
        return system.run(f"{self.client} {command}", *arguments)

    def start(self, machine: Machine, guest: Linux, kind: str) -> None:
        """Defines a domain with autostart, and starts it."""
        own = self.vms / guest.name
        own.mkdir()
        system.run(f"truncate -s 1M {own}/seed.iso")
        for name in "abc":
            system.run(
                f"qemu-img create -f qcow2 -o lazy_refcounts=on {own}/{name}.qcow2 16M"
            )
        guest.console.touch()
        (own / "domain.xml").write_text(self._domain(machine, guest, kind, own))
        machine.virsh(f"define {own}/domain.xml")
        machine.virsh(f"autostart {guest.name}")
        machine.virsh(f"start {guest.name}")
        files = [guest.disk, guest.console, *own.iterdir()]
        system.run("chmod 600", *files)
        system.run(f"setfacl -m u:{DAEMONS_USER}:rwX", self.vms, own, *files)

    def _domain(self, machine: Machine, guest: Linux, kind: str, own: Path) -> str:
        kernel, initrd = self.vms / "vmlinuz", self.vms / "initrd-devices"
        cmdline = f"{guest.cmdline} shell=1 maxcpus=1"
        if kind in ("q35", "uefi"):
            firmware = f"uefi,nvram={own}/vars,{KEYLESS}," if kind == "uefi" else ""
            return machine.run(
                "virt-install --connect qemu:///system --print-xml --import --quiet "
                f"--name {guest.name} --virt-type qemu --osinfo debian11 --vcpus 2 "
                f"--memory {guest.load.memory_mib} --network bridge=br0 --graphics vnc "
                f"--serial pty,log.file={guest.console},log.append=on --disk {guest.disk} "
                f"--disk {own}/a.qcow2,serial=volume-a --disk {own}/seed.iso,device=cdrom --boot",
                f"{firmware}kernel={kernel},initrd={initrd},kernel_args='{cmdline}'",
            )
        xml, unique = (FIXTURES / f"{kind}.xml").read_text(), uuid4()
        for old, new in {
            "<name>g<": f"<name>{guest.name}<",
            "6f1c2a4e-93b7-4d58-a1e0-5c7d2b9f8a13": unique,
            "11:22:33": unique.bytes[:3].hex(":"),
            "tap09b11c53-8b": f"tap{unique.hex[:8]}",
            "196608": guest.load.memory_mib << 10,
            "LINUX": f"<kernel>{kernel}</kernel><initrd>{initrd}</initrd>"
            f"<cmdline>{cmdline}</cmdline>",
            # A console that takes input.
            "type='file'><source path='FOLDER/g.log'/>": "type='pty'><log file='FOLDER/g.log'/>",
            "FOLDER/g.log": guest.console,
            "FOLDER/g.disk": guest.disk,
            "FOLDER": own,
        }.items():
            xml = xml.replace(old, str(new))
        return xml

    def ask(self, guest: Linux, line: str, libvirts: Machine | None) -> str:
        """What a line of shell prints. The guest is Stillpoint's, unless `libvirts` has it."""
        mark = uuid4().hex[:8]
        typed = f"echo {mark}$?; {line}; echo {mark}$?\n".encode()

        def parts() -> list[str]:
            printed = guest.console.read_text(errors="replace").replace("\r", "")
            return printed.split(f"{mark}0\n")

        with ExitStack() as stack:
            if libvirts:
                path = f"/proc/{libvirts.pid}/root{libvirts.virsh('ttyconsole', guest.name)}"
                terminal = os.open(path, os.O_WRONLY | os.O_NOCTTY)
                stack.callback(os.close, terminal)
                os.write(terminal, typed)
            else:
                self.api.command(
                    guest, "console", input=base64.b64encode(typed).decode()
                )
            system.wait_until(
                f"{guest.name} answers", lambda: len(parts()) > 2, 180, 0.1
            )
        return parts()[1]


@contextmanager
def site(
    program: Path, folder: Path, hosts: int
) -> Iterator[tuple[Site, list[Machine]]]:
    folder.chmod(0o755)
    with ExitStack() as ends:
        made = Site(program, folder, ends)
        machines = [made.add_host(number) for number in range(hosts)]
        made.await_hosts(hosts)
        yield made, machines
