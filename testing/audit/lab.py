"""Starts and ends `stillpoint lab up`, and restarts its nodes from their `argv`."""

import json
import math
import os
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from audit.processes import Handle, command_line, command_lines, guest_processes, open_files

HOSTS = 4
# Slow enough that a small guest's copy lasts long enough for faults to find it.
LINK = "100Mbit"
# Under 1.6 Gb/s the kernel paces one stream. Above it the daemon paces several.
LINKS_BIT_S = {"20Mbit": 2e7, LINK: 1e8, "2Gbit": 2e9, "10Gbit": 1e10, "unlimited": math.inf}
HOST_MEMORY = "256MiB"
START_S = 120
REJOIN_S = 30
SHARED_MEMORY = Path("/dev/shm")


def is_fast(link: str) -> bool:
    return LINKS_BIT_S[link] > LINKS_BIT_S[LINK]


@dataclass
class Node:
    name: str
    role: str
    api: str
    data_dir: Path
    argv: list[str]
    process: Handle
    runtime_folders: str = ""  # A pattern for a host's folder in /dev/shm, whose end is random.

    @property
    def address(self) -> str:
        return str(urlsplit(self.api).hostname)

    def option(self, flag: str) -> str:
        return self.argv[self.argv.index(flag) + 1]


class Lab:
    def __init__(
        self,
        binary: Path,
        folder: Path,
        ledger: str,
        options: tuple[str, ...] = ("--link", LINK, "--host-memory", HOST_MEMORY, "--witness"),
    ) -> None:
        self.binary = binary
        self.folder = folder
        self.ledger = ledger
        self.link = LINK
        self.config = folder / "lab.json"
        self.cluster = ""  # Learnt from the first guest's command line.
        self.step_socket = f"stillpoint-audit-{os.getpid()}"
        self.ca = ""
        self.token = ""
        self.nodes: dict[str, Node] = {}
        self._restarted: list[subprocess.Popen[bytes]] = []
        self._log = folder.parent / "lab.log"
        argv = [str(binary), "lab", "up", "--dir", str(folder), "--hosts", str(HOSTS)]
        argv += [*options, "--ledger", ledger, "--controllers", "3" if ledger == "etcd" else "1"]
        self.shared = folder.parent / "vms"  # With one, each host gets a local folder too.
        self.shared.mkdir()
        argv += ["--vm-folder", str(self.shared)]
        self._launcher = spawn(argv, self._log)

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_S
        while not self.config.exists():
            if self._launcher.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the lab did not start; see {self._log}")
            time.sleep(0.05)
        config = json.loads(self.config.read_bytes())
        self.ca, self.token = config["ca"], config["token"]
        for node in config["nodes"]:
            self.nodes[node["name"]] = Node(
                node["name"],
                node["role"],
                node["api"],
                Path(node["data_dir"]),
                node["argv"],
                Handle(node["pid"]),
            )
        for name in self.names("controller"):
            # With it, a controller lets hosts join from its next start.
            shutil.copy(self.folder / "identity/ca-key.pem", self.nodes[name].option("--identity"))
        for name in self.names("host"):
            host = self.nodes[name]
            (folder,) = {it for it in open_files(host.process.pid) if it.parent == SHARED_MEMORY}
            host.runtime_folders = folder.name.rpartition("-")[0] + "-*"
            host.argv += ["--step-socket", self.step_socket]  # From its next start.

    def names(self, role: str) -> list[str]:
        return [node.name for node in self.nodes.values() if node.role == role]

    def ledger_nodes(self) -> list[str]:
        return self.names("ledger") or self.names("controller")

    def empty_runtime_folder(self, host: Node) -> None:
        for folder in SHARED_MEMORY.glob(host.runtime_folders):
            shutil.rmtree(folder)

    def reinstall(self, host: Node) -> tuple[bool, list[str]]:
        """Gives a retired host a new key. Returns whether one invitation did, and each refusal."""
        invitation = self.cli("invite", host.name, "--address", host.address).stdout.strip()
        site = self.folder.parent / "reinstalled"
        shutil.rmtree(site, ignore_errors=True)
        deadline, refusals = time.monotonic() + REJOIN_S, []
        while (joined := self.cli("join", invitation, "--dir", str(site))).returncode:
            refusals.append(joined.stderr)
            if "(unreachable)" not in joined.stderr or time.monotonic() > deadline:
                return False, refusals
            time.sleep(0.2)
        shutil.copytree(site / "host", host.option("--identity"), dirs_exist_ok=True)
        return True, refusals

    def cli(self, *words: str) -> "subprocess.CompletedProcess[str]":
        argv = [str(self.binary), *words]
        env = os.environ | {"STILLPOINT_CONFIG": str(self.config)}
        return subprocess.run(
            argv, env=env, capture_output=True, encoding="utf-8", timeout=60, check=False
        )

    def restart(self, node: Node) -> None:
        self._restarted = [child for child in self._restarted if child.poll() is None]
        child = spawn(node.argv, self.folder / "logs" / f"{node.name}.log")
        node.process = Handle(child.pid)
        self._restarted.append(child)

    def set_link(self, link: str) -> None:
        """Takes effect as each host restarts."""
        self.link = link
        for name in self.names("host"):
            argv = self.nodes[name].argv
            argv[argv.index("--link") + 1] = link

    def upgrade_half(self, program: Path, first: int) -> None:
        """Takes effect as each of those hosts and controllers restarts."""
        for role in ("host", "controller"):
            for name in self.names(role)[first::2]:
                self.nodes[name].argv[0] = str(program)

    def pids(self) -> dict[str, int]:
        return {node.name: node.process.pid for node in self.nodes.values()}

    def adopt(self, pids: dict[str, int]) -> None:
        """Takes over the nodes that a forked process restarted. One that has ended stays ended."""
        for name, pid in pids.items():
            if pid != self.nodes[name].process.pid and "--data-dir" in command_line(pid):
                self.nodes[name].process = Handle(pid)

    def end(self) -> list[str]:
        """Sends SIGTERM to the lab, and returns whatever outlived it, which it then kills."""
        self._launcher.terminate()
        try:
            self._launcher.wait(60)
        except subprocess.TimeoutExpired:
            self._launcher.kill()
        guests = {process.pid for process in guest_processes(self.cluster)}
        data_dirs = [str(node.data_dir) for node in self.nodes.values()]
        left = []
        for pid, words in command_lines():
            is_node = "--data-dir" in words and any(name in words for name in data_dirs)
            if pid in guests or is_node:
                left.append(" ".join(words))
                Handle(pid).kill()
        return left


def has_steps(binary: Path) -> bool:
    described = subprocess.run([binary, "host", "--help"], capture_output=True, check=True)
    return b"--step-socket" in described.stdout


def spawn(argv: list[str], log: Path) -> "subprocess.Popen[bytes]":
    with log.open("ab") as output:
        return subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
