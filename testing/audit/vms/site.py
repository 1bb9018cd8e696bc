"""A lab in which each host is a machine with its own processes and its own libvirt."""

import os
import re
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from audit.lab import Lab, Node, spawn
from audit.network import OWN_PROCESSES
from audit.processes import Handle, command_line, command_lines

TESTING = Path(__file__).resolve().parents[2]
TEST_GUEST = Path(os.environ.get("STILLPOINT_TEST_GUEST") or TESTING.parent / "target/guest")
LINK = "1Gbit"
BRIDGE = "br0"
LIBVIRT = "qemu:///system"
LIBVIRTD = "/usr/sbin/libvirtd"
# On the kernel's command line, so that either manager's QEMU shows whose it is.
NAME_KEY = "audit_vm"


def what_is_missing() -> str:
    needs = {
        "root": os.geteuid() == 0,
        f"the test guest in {TEST_GUEST}": (TEST_GUEST / "vmlinuz").exists(),
        "libvirt": Path(LIBVIRTD).exists() and shutil.which("virsh"),
    }
    return ", ".join(need for need, is_met in needs.items() if not is_met)


class VmProcess(NamedTuple):
    pid: int
    host: str
    vm: str
    guest: str  # Its id, or "" for a QEMU of libvirt's.
    is_qemu: bool  # Otherwise it is the guest's own process, which a stopped VM has too.


def pid_namespace(pid: int) -> str:
    try:
        return os.readlink(f"/proc/{pid}/ns/pid")
    except OSError:
        return ""


def parent_of(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    except OSError:
        return 0


class Machine:
    """It shares the audit's network, and ends with the audit."""

    def __init__(self) -> None:
        script = 'mount -t tmpfs tmpfs /run && exec "$0" --here sh -c "echo; exec cat"'
        self._shell = subprocess.Popen(
            [*OWN_PROCESSES, "sh", "-c", script, TESTING / "guest/with-libvirt"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        if not (self._shell.stdout and self._shell.stdout.readline()):
            raise RuntimeError("libvirtd does not start")
        shell = self._shell.pid
        self._first = int(Path(f"/proc/{shell}/task/{shell}/children").read_text())
        self.namespace = pid_namespace(self._first)
        self.enter = ["nsenter", "--target", str(self._first), "--mount", "--pid"]

    def virsh(self, *words: str, timeout_s: float = 5) -> tuple[bool, str]:
        # It stays out of the machine's processes, as a client from elsewhere would.
        argv = ["nsenter", "--target", str(self._first), "--mount", "virsh", "-q", "-c", LIBVIRT]
        try:
            done = subprocess.run(
                [*argv, *words], capture_output=True, text=True, timeout=timeout_s, check=False
            )
        except subprocess.TimeoutExpired:
            return False, "no answer"
        return not done.returncode, (done.stdout + done.stderr).strip()

    def find(self, program: str) -> list[Handle]:
        found = []
        for pid, words in command_lines():
            if words[:1] == [program] and pid_namespace(pid) == self.namespace:
                with suppress(ProcessLookupError):
                    found.append(Handle(pid))
        return found

    def start_libvirt(self) -> None:
        if not self.find(LIBVIRTD):
            subprocess.run([*self.enter, LIBVIRTD, "--daemon"], check=True)

    def forget_boot(self) -> None:
        """libvirt then starts its domains again, as after a reboot."""
        subprocess.run([*self.enter, "rm", "-rf", "/run/libvirt"], check=True)


class Site(Lab):
    def __init__(self, binary: Path, folder: Path, ledger: str) -> None:
        for command in (
            f"link add {BRIDGE} address 02:00:00:00:00:01 up type bridge",
            f"address add 10.0.0.1/24 dev {BRIDGE}",
        ):
            subprocess.run(["ip", *command.split()], check=True)
        super().__init__(binary, folder, ledger, ("--link", LINK, "--vm-bridge", BRIDGE))
        self.machines: dict[str, Machine] = {}

    def wait_until_ready(self) -> None:
        super().wait_until_ready()
        for file in ("vmlinuz", "initrd"):
            shutil.copy(TEST_GUEST / file, self.shared)
        for name in self.names("host"):
            self.machines[name] = Machine()
            argv = self.nodes[name].argv  # From its next start.
            argv[argv.index("--foreign-vms") + 1] = "block"
            argv += ["--libvirt-uri", LIBVIRT, "--vm-uplink", f"{BRIDGE}=none"]

    def restart(self, node: Node) -> None:
        if node.role != "host":
            super().restart(node)
            return
        machine = self.machines[node.name]
        machine.start_libvirt()
        # Detached, since nsenter would stop and resume along with it.
        log = self.folder / "logs" / f"{node.name}.log"
        spawn([*machine.enter, "setsid", "--fork", *node.argv], log).wait()
        deadline = time.monotonic() + 30
        while not (pids := [pid for pid, words in command_lines() if words == node.argv]):
            if time.monotonic() > deadline:
                raise RuntimeError(f"{node.name} does not start; see {log}")
            time.sleep(0.005)
        node.process = Handle(min(pids))

    def local_folder(self, host: str) -> Path:
        return Path(self.nodes[host].option("--local-folder"))

    def vm_processes(self) -> list[VmProcess]:
        hosts = {machine.namespace: name for name, machine in self.machines.items()}
        found = []
        for pid, words in command_lines():
            named = re.search(rf"{NAME_KEY}=([\w-]+)", " ".join(words))
            if not (named and (host := hosts.get(pid_namespace(pid)))):
                continue
            # Until its exec, a child has its parent's command line.
            if words[1] == "guest-process" and command_line(parent_of(pid)) != words:
                self.cluster = words[2]
                found.append(VmProcess(pid, host, named[1], words[5], False))
            elif "qemu-system" in words[0]:
                title = words[words.index("-name") + 1].partition(",")[0]
                found.append(VmProcess(pid, host, named[1], "" if "=" in title else title, True))
        return found
