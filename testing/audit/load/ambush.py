"""Strikes in the middle of handoffs, which are too brief for random faults to find."""

import random
import time

from audit.drills.ambush import Plan, spring
from audit.drills.drill import Drill
from audit.faults import DEADLY, KILLS, PARTITIONS
from audit.load.actor import Stage
from audit.load.operators import is_long_lived
from audit.steps import STEPS

# Deaths count twice, since they decide whether a guest is kept.
HOST_KINDS = (*KILLS, *DEADLY, *PARTITIONS, "kill_guest", "freeze_guest", "freeze", "freeze_daemon")
STEP_WEIGHTS = (1, 1, 2, 4, 4, 4)
GAPS_S = (0, 0.05, 0.3, 1.2)
# A retirement takes this long, so the last ambushes of a storm leave it out.
RETIREMENT_S = 15.0


def ambush(drill: Drill, rng: random.Random, stage: Stage) -> None:
    drill.promise = "ambushed guests recover"
    while not stage.is_over:
        listed = drill.call("guests").reply.get("guests", [])
        idle = [g for g in listed if is_long_lived(g["name"]) and not (g["lost"] or g["migration"])]
        plan = draw(drill, rng, may_retire=time.monotonic() + RETIREMENT_S < stage.until)
        if idle and spring(drill, rng.choice(idle)["id"], plan, rng):
            stage.ambushed.set()
        time.sleep(rng.uniform(0.1, 0.6))
    if not stage.ambushed.is_set():
        drill.expect("the storm has an ambush", False)


def draw(drill: Drill, rng: random.Random, may_retire: bool) -> Plan:
    lab, can = drill.lab, drill.faults.can
    kinds = [kind for kind in (*HOST_KINDS, "cut_path") if can(kind)]
    first = "retire" if may_retire and rng.random() < 0.08 else rng.choice(kinds)
    source, destination = rng.sample([first, rng.choice(kinds) if rng.random() < 0.4 else ""], 2)
    controllers, ledger = lab.names("controller"), lab.ledger_nodes()
    control = [("kill", *controllers), ("freeze_daemon", *ledger), ("partition", *controllers)]
    control += [("empty_disk", *ledger), ("old_disk", *ledger)]
    chosen = rng.choice([fault for fault in control if can(fault[0])])
    step = rng.choices(STEPS, STEP_WEIGHTS)[0]
    gaps = tuple(rng.choices(GAPS_S, k=3))
    return Plan(step, source, destination, chosen if rng.random() < 0.5 else (), gaps)
