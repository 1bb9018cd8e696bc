"""Emulated Debian machines with a real systemd, on a network of their own."""

import re
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from mixed_lab import Failure, require, until

PACKAGES = (
    "systemd,systemd-sysv,dbus,udev,procps,openssh-server,etcd-server,linux-image-cloud-amd64"
)
OUTER_CARD = "52:54:00:00:01:00"
# Whence forwarded connections come.
GATEWAY = "10.0.2.2"
KERNEL_FLAGS = "root=/dev/vda rw console=ttyS0 quiet no_timer_check"
# The kernel's complaint of a CPU that has had no timer since it started.
STILLBORN_CPU = re.compile(rb"\[ +[2-5]\d\.\d+\] rcu: INFO: rcu_preempt detected stalls")
SSH_PORT = 22
API_PORT = 7400
COMMAND_TIME_S = 300


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class Machine:
    def __init__(self, number: int, folder: Path) -> None:
        self.name = f"m{number}"
        self.address = f"10.0.0.{number}"
        self.card = f"52:54:00:00:00:{number:02x}"
        self.folder = folder
        self.forwarded = {port: free_port() for port in (SSH_PORT, API_PORT)}

    def ssh(self) -> list[str]:
        options = ["StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null", "LogLevel=ERROR"]
        options += ["ConnectTimeout=10", "ServerAliveInterval=5", "IdentitiesOnly=yes"]
        login = ["-F", "none", "-i", str(self.folder / "key"), "-p", str(self.forwarded[SSH_PORT])]
        return ["ssh", *(f"-o{option}" for option in options), *login, "root@127.0.0.1"]

    def fetch(self, script: str, given: bytes = b"") -> bytes:
        """Runs a shell script there, and returns its output."""
        try:
            done = subprocess.run(
                [*self.ssh(), f"set -e; {script}"],
                input=given,
                capture_output=True,
                check=False,
                timeout=COMMAND_TIME_S,
            )
        except subprocess.TimeoutExpired:
            raise Failure(f"`{script}` hangs on {self.name}") from None
        output = (done.stdout + done.stderr).decode(errors="replace")
        require(done.returncode == 0, f"`{script}` failed on {self.name}: {output}")
        return done.stdout

    def run(self, script: str, given: bytes = b"") -> str:
        return self.fetch(script, given).decode().strip()

    def boot_id(self) -> str:
        return self.run("cat /proc/sys/kernel/random/boot_id")

    def await_boot(self, after: str = "", patience_s: float = 600) -> None:
        def is_back() -> bool:
            return self.boot_id() != after and self.run("systemctl is-system-running || true") in (
                "running",
                "degraded",
            )

        until(f"{self.name} has booted", is_back, patience_s)


def install_debian(root: Path) -> None:
    if not (root / "vmlinuz").exists():
        command = ["debootstrap", "--variant=minbase", f"--include={PACKAGES}", "bookworm"]
        subprocess.run([*command, root], check=True, stdout=subprocess.DEVNULL)


def make_disk(root: Path, folder: Path, machines: Sequence[Machine]) -> None:
    subprocess.run(["ssh-keygen", "-qt", "ed25519", "-N", "", "-f", folder / "key"], check=True)
    files = {"root/.ssh/authorized_keys": (folder / "key.pub").read_text(), "etc/machine-id": ""}
    cards = {machine.card: f"{machine.address}/24" for machine in machines}
    for number, (card, address) in enumerate({**cards, OUTER_CARD: "10.0.2.15/24"}.items()):
        files[f"etc/systemd/network/{number}.network"] = (
            f"[Match]\nMACAddress={card}\n"
            f"[Network]\nAddress={address}\nLinkLocalAddressing=no\nIPv6AcceptRA=no\n"
        )
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    (root / "var/lib/dbus/machine-id").unlink(missing_ok=True)
    for change in (["enable", "systemd-networkd"], ["disable", "etcd"]):
        subprocess.run(
            ["chroot", root, "systemctl", "-q", *change], check=True, capture_output=True
        )
    subprocess.run(
        ["mkfs.ext4", "-q", "-d", root, folder / "debian", "3G"],
        check=True,
        stdout=subprocess.DEVNULL,
    )


def network_of(machine: Machine, machines: Sequence[Machine]) -> list[str]:
    """The first machine's emulator is the switch. Each has a second card, for forwarded ports."""

    def cable(to: Machine, is_server: str) -> str:
        path = machine.folder / f"{to.name}.cable"
        return f"stream,id={to.name},server={is_server},addr.type=unix,addr.path={path}"

    forwards = "".join(
        f",hostfwd=tcp:127.0.0.1:{outside}-{machine.address}:{inside}"
        for inside, outside in machine.forwarded.items()
    )
    outside = f"user,id=outside,restrict=on,net=10.0.0.0/16,host={GATEWAY}{forwards}"
    if machine is not machines[0]:
        return [outside, cable(machine, "off")]
    cables = [cable(other, "on") for other in machines[1:]]
    ports = [f"hubport,id=to-{other.name},hubid=0,netdev={other.name}" for other in machines[1:]]
    return [outside, *cables, *ports, f"hubport,id={machine.name},hubid=0"]


def emulate(machine: Machine, machines: Sequence[Machine], root: Path) -> subprocess.Popen[bytes]:
    disk = machine.folder / f"{machine.name}.qcow2"
    overlay = ["qemu-img", "create", "-qf", "qcow2", "-F", "raw", "-b", "debian", str(disk)]
    subprocess.run(overlay, check=True)
    command = ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-smp", "4", "-m", "2G"]
    command += ["-display", "none", "-serial", f"file:{machine.folder / machine.name}.console"]
    command += ["-monitor", f"unix:{machine.folder / machine.name}.monitor,server=on,wait=off"]
    command += ["-kernel", str(root / "vmlinuz"), "-initrd", str(root / "initrd.img")]
    command += ["-append", f"{KERNEL_FLAGS} systemd.hostname={machine.name}"]
    command += ["-drive", f"file={disk},if=virtio,cache=unsafe"]
    command += [word for end in network_of(machine, machines) for word in ("-netdev", end)]
    command += ["-device", f"virtio-net-pci,romfile=,netdev={machine.name},mac={machine.card}"]
    command += ["-device", f"virtio-net-pci,romfile=,netdev=outside,mac={OUTER_CARD}"]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL)


def reset_failed_boots(machine: Machine) -> None:
    """Now and then an emulated CPU starts without a timer, and the boot hangs."""
    console, seen = machine.folder / f"{machine.name}.console", 0
    with suppress(OSError):
        while True:
            time.sleep(2)
            text = console.read_bytes()
            if STILLBORN_CPU.search(text, seen):
                print(f"       resetting {machine.name}, whose boot hangs", flush=True)
                with socket.socket(socket.AF_UNIX) as monitor:
                    monitor.connect(str(machine.folder / f"{machine.name}.monitor"))
                    monitor.sendall(b"system_reset\n")
                    time.sleep(1)
            seen = len(text)


@contextmanager
def start_machines(count: int, root: Path) -> Iterator[list[Machine]]:
    """Debian is installed into `root`, and kept for the next run."""
    install_debian(root)
    with tempfile.TemporaryDirectory(prefix="machines-") as name, ExitStack() as running:
        folder = Path(name)
        machines = [Machine(number + 1, folder) for number in range(count)]
        make_disk(root, folder, machines)
        for machine in machines:
            running.callback(running.enter_context(emulate(machine, machines, root)).kill)
            until("the switch is up", (folder / f"{machines[-1].name}.cable").exists)
        for machine in machines:
            threading.Thread(target=reset_failed_boots, args=[machine], daemon=True).start()
        for machine in machines:
            machine.await_boot()
        yield machines
