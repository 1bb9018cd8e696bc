"""The drill for a real VM with a local disk. Its guest is `counter.s`."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from audit.drills.drill import Drill, DrillError, host_in
from audit.record import Json
from audit.rules.vms import lines_in

# Under these, a busy machine aborts no move.
PATIENT: Json = {"deadline": "25s", "max_blackout": "10s"}
DISK = "counter.raw"
SECTOR = 512
TICK_S = 0.055


def write_image(path: Path) -> None:
    subprocess.run(["as", "--32", Path(__file__).with_name("counter.s"), "-o", path], check=True)
    subprocess.run(["objcopy", "-O", "binary", "-j", ".text", path], check=True)
    os.truncate(path, 1 << 20)


def keep_their_writes(drill: Drill) -> None:
    offer = host_in(drill.must("hosts"), "host-0").get("qemu") or {"unusable": "there is no QEMU"}
    if offer["unusable"]:
        print(f"LEFT OUT: the real VM: {offer['unusable']}")
        drill.expect("no QEMU is needed", "STILLPOINT_NEED_QEMU" not in os.environ, offer)
        return
    write_image(local_folder(drill, "host-0") / DISK)
    vm = {"accelerator": "tcg", "disks": [{"path": DISK, "storage": "local"}]}
    guest = drill.create("host-0", "16MiB", vcpus=1, machine="qemu", vm=vm)
    next_write(drill, guest)
    move(drill, guest, "host-1", "running")
    with tempfile.TemporaryDirectory() as folder:
        full = back_up(drill, guest, Path(folder))
        later = back_up(drill, guest, Path(folder))
        drill.expect("the second backup is incremental", later["parent"] == full["id"], later)

    hold = drill.patiently("pause", guest, ttl="forever")["epoch"]
    move(drill, guest, "host-2", "paused")
    drill.patiently("console", guest)
    time.sleep(5 * TICK_S)
    drill.patiently("console", guest)
    drill.patiently("resume", guest, epoch=hold)
    next_write(drill, guest)

    drill.patiently("shutdown", guest, force=True, timeout="1ms")
    drill.until("look", guest, lambda seen: seen["state"] == "stopped")
    move(drill, guest, "host-0", "stopped")
    drill.patiently("start", guest)
    next_write(drill, guest)

    drill.patiently("delete", guest)
    left = drill.until("disks", "", lambda seen: copies(seen) == [("host-0", "orphaned")])
    drill.refused("not_ready", drill.insist(drill.call("delete_disk", left["disks"][0]["id"])))
    drill.patiently("delete_orphan", left["disks"][0]["id"])
    drill.until("disks", "", lambda seen: not seen["disks"])


def local_folder(drill: Drill, host: str) -> Path:
    return Path(host_in(drill.must("hosts"), host)["qemu"]["local_folder"])


def copies(seen: Json) -> list[tuple[str, str]]:
    return [(copy["host"], copy["state"]) for copy in seen["disks"]]


def next_write(drill: Drill, guest: str) -> int:
    """Waits until the guest has written another count, and returns that."""

    def latest(seen: Json) -> int:
        return max((line.count for line in lines_in(seen) if line.letter == "W"), default=0)

    before = latest(drill.patiently("console", guest))
    return latest(drill.until("console", guest, lambda seen: latest(seen) > before))


def move(drill: Drill, guest: str, to: str, state: str) -> None:
    drill.patiently("look", guest)
    ended = drill.outcome(drill.patiently("migrate", guest=guest, to=to, **PATIENT)["id"])
    drill.expect("the VM's migration commits", ended["outcome"] == "committed", ended)
    seen = drill.patiently("look", guest)
    drill.expect(f"it is {state} on {to}", (seen["state"], seen["host"]) == (state, to), seen)
    drill.has_copies(guest, 1)
    (copy,) = drill.until("disks", "", lambda it: copies(it) == [(to, "in_use")])["disks"]
    drill.refused("not_ready", drill.insist(drill.call("delete_orphan", copy["id"])))
    holders = [it for it in drill.lab.names("host") if (local_folder(drill, it) / DISK).exists()]
    drill.expect("only its host has its disk", holders == [to], holders)


def back_up(drill: Drill, guest: str, folder: Path) -> Json:
    before = next_write(drill, guest)
    taken = drill.lab.cli("backup", "take", guest, str(folder / "chain"), "--json")
    if taken.returncode:
        raise DrillError(taken)
    backup: Json = json.loads(taken.stdout)
    image, flat = folder / f"chain/{backup['id']}.disk0.qcow2", folder / "flat"
    subprocess.run(["qemu-img", "convert", "-O", "raw", image, flat], check=True)
    count = int.from_bytes(flat.read_bytes()[SECTOR : SECTOR + 4], "little")
    drill.expect("a backup has every earlier write", count >= before, (count, before))
    return backup
