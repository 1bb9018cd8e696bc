"""One run of `--vms`: the VMs boot, the storm, and the aftermath."""

import threading
import time
from functools import partial
from pathlib import Path

from audit.client import Client
from audit.drills.drill import Drill
from audit.processes import GuestProcess
from audit.record import Recorder
from audit.run import perform
from audit.vms.actor import Actor, Stage
from audit.vms.cast import CAST
from audit.vms.nemesis import (
    Blackout,
    ControlNemesis,
    HostNemesis,
    MoveAmbusher,
    SiteFaults,
    TakeoverAmbusher,
)
from audit.vms.operators import Maintainer, Mover
from audit.vms.owner import Owner
from audit.vms.site import Site
from audit.watch import watch

# The share of the storm after which the whole site loses power.
BLACKOUT_AFTER = 0.75
# A stopped vCPU's thread does chores as its QEMU starts. A running one takes ten times this.
IDLE_NS = 2_000_000


def run(site: Site, recorder: Recorder, seed: int, seconds: float) -> None:
    stage = Stage(site, Client(site, recorder), recorder, SiteFaults(site, recorder), seed)
    drill = Drill(stage.client, stage.faults, recorder)
    drill.promise = "the lab starts"
    with stage.faults.during("kill", *site.names("host")):
        pass  # They come back on their machines.
    drill.wait_until_healed()
    drill.until("hosts", "", lambda seen: all(host["qemu"] for host in seen["hosts"]))
    owners, done = [Owner(stage, vm) for vm in CAST], threading.Event()
    watchers = stage.start(partial(owner.tenant.keep_asking, done) for owner in owners)
    watchers += stage.start(
        [partial(watch, partial(processes, site), recorder, done.is_set, IDLE_NS)]
    )
    try:
        for owner in owners:
            owner.boot()
        join(stage.start(owner.see_it_run for owner in owners))

        kinds = (
            Mover,
            Mover,
            Maintainer,
            HostNemesis,
            ControlNemesis,
            MoveAmbusher,
            TakeoverAmbusher,
        )
        actors: list[Actor] = [kind(stage, f"actor-{index}") for index, kind in enumerate(kinds)]
        players = stage.start(actor.play for actor in (*owners, *actors))
        time.sleep(BLACKOUT_AFTER * seconds)
        players += stage.start([Blackout(stage, "blackout").turn])
        time.sleep((1 - BLACKOUT_AFTER) * seconds)
        stage.over.set()
        join(players)

        join(stage.start(partial(aftermath, owner) for owner in owners))
        perform(drill, "each local disk is in one place", disks_are_in_one_place)
        drill.insist(drill.call("events", "limit=1000"))
        stage.faults.expect_alive(*site.nodes)
    finally:
        stage.over.set()
        done.set()
        join(watchers)


def join(threads: list[threading.Thread]) -> None:
    for thread in threads:
        thread.join()


def processes(site: Site) -> list[GuestProcess]:
    """A QEMU goes by its VM's name, and a guest's own process by its id."""
    return [
        GuestProcess(it.pid, it.host, it.vm if it.is_qemu else it.guest)
        for it in site.vm_processes()
    ]


def aftermath(owner: Owner) -> None:
    owner.see_it_run()
    owner.count_owners()
    owner.verify()


def disks_are_in_one_place(drill: Drill) -> None:
    folders = [drill.lab.nodes[it].option("--local-folder") for it in drill.lab.names("host")]
    for vm in CAST:
        for disk in vm.local:
            holders = [it for it in folders if Path(it, f"{vm.name}.{disk}").exists()]
            drill.expect(f"one host has {vm.name}.{disk}", len(holders) == 1, holders)
    drill.must("disks")
