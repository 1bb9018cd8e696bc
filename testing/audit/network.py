"""Drops real packets between a lab's nodes, in a network namespace that holds nothing else."""

import os
import subprocess
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

UNSHARE = ("unshare", "--user", "--map-root-user", "--net")
OWN_PROCESSES = ("unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc")
OUTER = "STILLPOINT_AUDIT_OUTER_NETWORK"


def isolate() -> str:
    """Starts the audit again in a namespace of its own. Returns why it cannot, or "" once there."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if is_isolated():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return ""
    trial = [*UNSHARE, "sh", "-c", "ip link set lo up && nft add table ip trial"]
    try:
        tried = subprocess.run(trial, capture_output=True, encoding="utf-8", check=False)
    except OSError as error:
        return str(error)
    if tried.returncode:
        return tried.stderr.strip() or "unshare failed"
    os.environ[OUTER] = f"{os.getpid()} {namespace()}"
    os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.orig_argv[1:]])


def isolate_as_root() -> None:
    """The same with real privileges, for libvirt. Its processes and mounts end with it too."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if is_isolated():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    os.environ[OUTER] = f"1 {namespace()}"
    # The shell stays as the first process, to reap orphans.
    shell = ["bash", "-c", 'mount -t tmpfs tmpfs /dev/shm && "$@" || exit', "audit"]
    os.execvp("unshare", [*OWN_PROCESSES, "--net", *shell, sys.executable, *sys.orig_argv[1:]])


def namespace() -> str:
    return os.readlink("/proc/self/ns/net")


def is_isolated() -> bool:
    """The pid keeps a variable that was merely inherited from opening the machine's firewall."""
    pid, _, outer = os.environ.get(OUTER, "").partition(" ")
    return pid in (str(os.getpid()), str(os.getppid())) and outer != namespace()


@contextmanager
def dropping(paths: list[tuple[str, str]]) -> Iterator[None]:
    """Drops what each first address sends to its second. Each use has a table, so uses may overlap."""
    if not is_isolated():
        raise RuntimeError("packets are dropped only in the audit's own namespace")
    table = f"ip cut_{uuid.uuid4().hex}"
    pairs = ", ".join(f"{sender} . {receiver}" for sender, receiver in sorted(set(paths)))
    # On the way in, since a drop on the way out would tell the sender.
    nft(
        f"add table {table}; add chain {table} cut {{ type filter hook input priority 0; }};"
        f"add rule {table} cut ip saddr . ip daddr {{ {pairs} }} drop"
    )
    try:
        yield
    finally:
        nft(f"delete table {table}")


def nft(commands: str) -> None:
    subprocess.run(["nft", commands], check=True)
