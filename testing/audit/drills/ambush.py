"""Holds a migration at a step of its handoff, and strikes its hosts and the control plane there."""

import functools
import random
import time
from contextlib import ExitStack
from dataclasses import dataclass

from audit.drills.drill import EVENTUALLY_S, Drill
from audit.history import has_hold
from audit.record import Ambush, Json
from audit.steps import Trap


@dataclass(frozen=True)
class Plan:
    step: str
    source: str = ""  # A kind of fault, or "retire": the machine dies, and another gets its name.
    destination: str = ""
    control: tuple[str, ...] = ()  # A kind of fault, and its nodes.
    gaps_s: tuple[float, ...] = (0, 0, 0)  # Before each of the three heals.


def spring(drill: Drill, guest: str, plan: Plan, rng: random.Random | None = None) -> Ambush | None:
    """Returns None if the migration did not come to the step."""
    with ExitStack() as control, ExitStack() as source, ExitStack() as destination:
        with Trap(drill.lab.step_socket, plan.step) as trap:
            # With so long a blackout, the source does not take the guest back before the faults.
            order = drill.call("migrate", guest=guest, max_blackout="30s", deadline="40s")
            if not order.ok:
                return None
            move = order.reply
            trap.aim(move["id"])
            while not trap.sprung.wait(0.1):
                polled = drill.call("migration", move["id"])
                if not polled.ok or polled.reply["outcome"]:
                    return None
            began = time.monotonic()
            sides = [
                (source, plan.source, move["from"]),
                (destination, plan.destination, move["to"]),
            ]
            # Deaths first: a source whose daemon is silent for 1 s takes its guest back.
            for stack, kind, host in sorted(sides, key=lambda side: "freeze" in side[1]):
                strike(drill, stack, kind, host, move)
            if plan.control:
                control.enter_context(drill.faults.during(*plan.control))
        stacks = [source, destination, control]
        stacks = rng.sample(stacks, 3) if rng else stacks
        for (_, kind, host), (other, _, _) in (sides, sides[::-1]):
            if kind == "retire":
                control.close()
                retire(drill, host)
                other.close()  # The name is not free until the move's other host has answered.
                join_again(drill, host)
        for stack, gap in zip(stacks, plan.gaps_s, strict=True):
            time.sleep(gap)
            stack.close()
    if rng and plan.control:
        # Controllers that have only just come back have not heard it, and must refuse all the same.
        bystanders = sorted({*drill.lab.names("host")} - {move["from"], move["to"]})
        drill.client.forget_connections()
        drill.call("retire", rng.choice(bystanders))
    drill.wait_until_healed()
    comes_out_of_it(drill, guest, move["id"])
    faults = plan.source, plan.destination
    sprung = Ambush(guest, move["id"], plan.step, *faults, began, time.monotonic(), trap.ready_s)
    drill.record(sprung)
    return sprung


def strike(drill: Drill, stack: ExitStack, kind: str, host: str, move: Json) -> None:
    hosts = (move["from"], move["to"]) if kind == "cut_path" else (host,)
    if kind:
        kind = "reimage" if kind == "retire" else kind
        stack.enter_context(drill.faults.during(kind, *hosts, guest=move["guest_id"]))


def retire(drill: Drill, host: str) -> None:
    drill.client.forget_connections()
    deadline = time.monotonic() + EVENTUALLY_S
    retire = functools.partial(drill.call, "retire", host, give_up_last_copies=True)
    while not (retired := retire()).ok and time.monotonic() < deadline:
        time.sleep(0.2)
    drill.expect("a dead host can be retired", retired.ok, retired)
    drill.call("hosts")


def join_again(drill: Drill, host: str) -> None:
    deadline = time.monotonic() + EVENTUALLY_S
    joined, refusals = drill.lab.reinstall(drill.lab.nodes[host])
    drill.expect("an invitation made after the retirement ends it", joined, refusals)
    # The run has failed then, but the rest of it can still find more.
    while not joined and time.monotonic() < deadline:
        time.sleep(1)
        joined, _ = drill.lab.reinstall(drill.lab.nodes[host])


def comes_out_of_it(drill: Drill, guest: str, migration: str) -> None:
    """Waits before the next fault, which might free a stuck guest, or kill it."""
    deadline = time.monotonic() + EVENTUALLY_S
    while True:
        move = drill.call("migration", migration)
        look = drill.call("look", guest)
        if look.ok and look.reply["state"] != "lost":
            settled = not has_hold(look, "migration")
        else:
            settled = not look.unknown and not drill.copies(guest)
        landed = move.reply.get("landed") or move.code == "not_found"
        if (settled and landed) or time.monotonic() > deadline:
            drill.expect("an ambushed guest is released, or is gone", settled, look)
            drill.expect("its migration says where it landed", landed, move)
            drill.call("history", guest)
            return
        time.sleep(0.05)
