"""A lab whose nodes can be restarted as another build, and the checks of an upgrade in it."""

import json
import os
import secrets
import select
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from itertools import pairwise
from pathlib import Path
from typing import Any

PATIENCE_S = 90
WITNESS_HEADER_BYTES = 512
WITNESS_VCPU_BYTES = 64


class Failure(Exception):
    """A check that failed."""


def require(is_true: object, what: str) -> None:
    if not is_true:
        raise Failure(what)


def until(what: str, is_true: Callable[[], object], patience_s: float = PATIENCE_S) -> None:
    """Takes a command that fails for a no."""
    deadline, cause = time.monotonic() + patience_s, ""
    while time.monotonic() < deadline:
        try:
            if is_true():
                return
        except Failure as failure:
            cause = f": {failure}"
        time.sleep(0.2)
    raise Failure(f"waited in vain until {what}{cause}")


def release_of(program: str) -> tuple[int, ...]:
    version = subprocess.check_output([program, "--version"], text=True).split()[1]
    return tuple(int(number) for number in version.split("-")[0].split("."))


@cache
def hosts_take(program: str, flag: str) -> bool:
    return flag in subprocess.check_output([program, "host", "--help"], text=True)


def host_arguments(program: str, arguments: list[str]) -> list[str]:
    """A lab's hosts ignore this machine's other QEMUs, by a flag that 0.4.0 does not have."""
    flag = "--foreign-vms"
    at = arguments.index(flag) if flag in arguments else len(arguments)
    own = [flag, "ignore"] if hosts_take(program, flag) else []
    return [*arguments[:at], *own, *arguments[at + 2 :]]


class Lab:
    def __init__(self, folder: Path, program: str) -> None:
        self.folder = folder
        self.client = program
        self.config = folder / "lab.json"
        self.nodes = {node["name"]: node for node in json.loads(self.config.read_text())["nodes"]}
        self.restarted: list[subprocess.Popen[bytes]] = []

    def named(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def run(self, line: str, *words: str) -> Any:
        command = [self.client, "--config", str(self.config), "--json", *line.split(), *words]
        try:
            done = subprocess.run(
                command, check=False, capture_output=True, text=True, timeout=PATIENCE_S
            )
        except subprocess.TimeoutExpired:
            raise Failure(f"`{line}` hangs") from None
        require(done.returncode == 0, f"`{line}` failed: {done.stderr}{done.stdout}")
        return json.loads(done.stdout or "null")

    def stop(self, name: str) -> None:
        process = os.pidfd_open(self.nodes[name]["pid"])
        signal.pidfd_send_signal(process, signal.SIGTERM)
        require(select.select([process], [], [], PATIENCE_S)[0], f"{name} does not stop")
        os.close(process)

    def power_off(self, host: str) -> None:
        """Ends the host's daemon, and its guests."""
        self.stop(host)
        self.kill_guests(host)

    def kill_guests(self, host: str) -> None:
        for record in (self.folder / "witness").glob("*/*"):
            pid = int(record.name.split(".")[1])
            # The copies that a guest has left have ended.
            with suppress(FileNotFoundError, ProcessLookupError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if host in words and record.parent.name in words:
                    os.kill(pid, signal.SIGKILL)

    def command(self, name: str, program: str) -> list[str]:
        arguments = self.nodes[name]["argv"][1:]
        is_host = name in self.named("host")
        return [program, *(host_arguments(program, arguments) if is_host else arguments)]

    def start(self, name: str, program: str, flags: Sequence[str] = ()) -> None:
        starts = self.log(name).read_text().count("has started")
        command = [*self.command(name, program), *flags]
        with self.log(name).open("ab") as log:
            self.restarted.append(subprocess.Popen(command, stderr=log))
        self.nodes[name]["pid"] = self.restarted[-1].pid
        until(f"{name} starts", lambda: self.log(name).read_text().count("has started") > starts)

    def restart(self, name: str, program: str, flags: Sequence[str] = ()) -> None:
        self.stop(name)
        self.start(name, program, flags)

    def refusal_to_start(self, name: str, program: str) -> str:
        """The daemon must exit with the code after which systemd does not restart it."""
        command = self.command(name, program)
        try:
            done = subprocess.run(
                command, check=False, capture_output=True, text=True, timeout=PATIENCE_S
            )
        except subprocess.TimeoutExpired:
            raise Failure(f"{name} has started") from None
        require(done.returncode == 2, f"{name} exits with {done.returncode}: {done.stderr}")
        return done.stderr

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def upgrade_controllers(self, program: str) -> None:
        for name in self.named("controller"):
            self.stop(name)
        for name in self.named("controller"):
            self.start(name, program)
        self.client = program

    def await_hosts(self) -> None:
        def are_all_up() -> bool:
            return all(host["state"] != "silent" for host in self.run("host list")["hosts"])

        until("no host is silent", are_all_up)

    def require_one_history(self, guest: Any) -> None:
        """By the vCPUs' own record, each copy that ran went on from where the last one stopped."""
        files = (self.folder / "witness" / guest["id"]).iterdir()
        records = [file.read_bytes() for file in files]
        for vcpu in range(guest["vcpus"]):
            at = WITNESS_HEADER_BYTES + vcpu * WITNESS_VCPU_BYTES
            runs = (struct.unpack_from("4Q", record, at) for record in records)
            ran = sorted(
                (first, last, before, after) for before, first, after, last in runs if last
            )
            for (_, stopped, _, steps), (started, _, steps_before, _) in pairwise(ran):
                require(stopped <= started, f"{guest['name']} ran on two hosts at once")
                require(steps == steps_before, f"{guest['name']} ran from an old state")


@contextmanager
def start_lab(program: str, newest: str, flags: Sequence[str]) -> Iterator[Lab]:
    """`newest` clears away what its own daemons leave. A failure ends with the logs' last lines."""
    with tempfile.TemporaryDirectory(prefix="mixed-lab-") as name:
        folder, lab = Path(name), None
        command = [program, "lab", "up", "--dir", name, "--witness", *flags]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            until("the lab is up", (folder / "lab.json").exists)
            lab = Lab(folder, program)
            yield lab
        except Failure as failure:
            logs = sorted((folder / "logs").glob("*.log"))
            logs = [log for log in logs if not log.stem.startswith("ledger")]
            ends = [f"{log.stem}: {it}" for log in logs for it in log.read_text().splitlines()[-8:]]
            raise Failure("\n".join([str(failure), *ends])) from None
        finally:
            process.terminate()
            process.wait()
            for daemon in lab.restarted if lab else []:
                daemon.kill()
                daemon.wait()
            stored = (folder / "identity").glob("*/cluster-id")
            for cluster in {file.read_text().strip() for file in stored}:
                reap = [newest, "lab", "reap", str(folder / "data"), cluster]
                subprocess.run(reap, stdin=subprocess.DEVNULL, check=True)


def report_steps_to(trap: socket.socket, lab: Lab, program: str, hosts: Sequence[str] = ()) -> None:
    address = f"stillpoint/steps/{secrets.token_hex(8)}"
    trap.bind(f"\0{address}")
    trap.listen(64)
    trap.settimeout(PATIENCE_S)
    for host in hosts or lab.named("host"):
        lab.restart(host, program, ["--step-socket", address])


def hold_at(listener: socket.socket, step: str, count: int) -> list[socket.socket]:
    """A host waits at a step until the connection on which it reported that is closed."""
    held: list[socket.socket] = []
    while len(held) < count:
        try:
            host = listener.accept()[0]
        except TimeoutError:
            raise Failure(f"only {len(held)} moves reached {step}") from None
        if json.loads(b"".join(iter(partial(host.recv, 4096), b"")))[0] == step:
            held.append(host)
        else:
            host.close()
    return held


def report(title: str, check: Callable[[], str]) -> bool:
    try:
        result = check()
    except Failure as failure:
        print(f"FAILED {title}: {failure}", flush=True)
        return False
    print(f"ok     {title}: {result}", flush=True)
    return True
