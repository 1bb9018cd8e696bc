"""Strikes in the middle of a switch-over, which is too brief for random faults to find.

It polls a moving guest until the migration's hold shows, and at once freezes the control plane. No
verdict can be written then, so the hosts wait at their steps while further faults land.
"""

import random
import time
from contextlib import ExitStack

from audit.drills.drill import EVENTUALLY_S, Drill
from audit.faults import FREEZES, KILLS
from audit.history import has_hold
from audit.load.actor import Stage
from audit.processes import GuestProcess, moving_guests

STALKING_S = 0.5
HOST_KINDS = (*FREEZES, *KILLS)
CONTROL_KINDS = ("kill", "empty_disk", "old_disk")


def ambush(drill: Drill, rng: random.Random, stage: Stage) -> None:
    drill.promise = "ambushed guests recover"
    faults = drill.faults
    controllers = faults.lab.names("controller")
    while copies := wait_for_final_pause(drill, stage):
        with ExitStack() as control, ExitStack() as first, ExitStack() as second:
            frozen = rng.choice((controllers, faults.lab.names("ledger") or controllers))
            control.enter_context(faults.during("freeze_daemon", *frozen))
            time.sleep(rng.choice((0.01, 0.1, 0.4)))
            hosts = rng.sample([copy.host for copy in copies], rng.choice((1, 1, 2)))
            for stack, host in zip((first, second), hosts, strict=False):
                stack.enter_context(faults.during(rng.choice(HOST_KINDS), host))
            if rng.random() < 0.5:
                control.enter_context(faults.during(rng.choice(CONTROL_KINDS), *controllers))
            for stack in rng.sample((control, first, second), 3):
                time.sleep(rng.choice((0, 0.05, 0.3, 1.2)))
                stack.close()
        drill.client.forget_connections()
        comes_out_of_it(drill, copies[0].guest)
        stage.ambushed.set()
        time.sleep(rng.uniform(0.2, 1.5))
    if not stage.ambushed.is_set():
        drill.expect("the storm has an ambush", False)


def comes_out_of_it(drill: Drill, guest: str) -> None:
    """Waits before the next fault, which might free a stuck guest, or kill it."""
    deadline = time.monotonic() + EVENTUALLY_S
    while True:
        look = drill.call("look", guest)
        if look.ok and look.reply["state"] != "lost":
            settled = not has_hold(look, "migration")
        else:
            settled = not look.unknown and not drill.copies(guest)
        if settled or time.monotonic() > deadline:
            drill.expect("an ambushed guest is released, or is gone", settled, look)
            return saved_copy_is_there(drill, guest)
        time.sleep(0.05)


def saved_copy_is_there(drill: Drill, guest: str) -> None:
    for move in drill.call("guest_migrations", guest).reply.get("migrations", [])[:1]:
        if move["outcome"] == "committed" and "snapshot" in (move["reason"] or ""):
            listed = drill.call("guest_snapshots", guest)
            if listed.ok:
                named = any(file["id"] in move["reason"] for file in listed.reply["snapshots"])
                drill.expect("the reason names the last copy's snapshot", named, (move, listed))


def wait_for_final_pause(drill: Drill, stage: Stage) -> list[GuestProcess]:
    while not stage.is_over:
        for copies in moving_guests(drill.lab.cluster)[:1]:
            hosts = [copy.host for copy in copies]
            patience = time.monotonic() + STALKING_S
            while hosts and time.monotonic() < patience:
                look = drill.call("look", copies[0].guest, hosts[0])
                if not look.ok or look.reply["state"] == "lost":
                    hosts.pop(0)
                elif has_hold(look, "migration"):
                    return copies
        time.sleep(0.01)
    return []
