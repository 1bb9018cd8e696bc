"""Deals random faults, to the hosts and to the control plane at the same time."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from audit.drills.drill import Drill
from audit.faults import FREEZES, KILLS, PARTITIONS, PROCESS_FAULTS, Faults
from audit.load.actor import Stage
from audit.load.ambush import ambush
from audit.processes import guest_processes, moving_guests

CONTROL_KINDS = ("kill", "freeze_daemon", "empty_disk", "old_disk")
# A member with a new disk must have caught up before the next one loses its own.
ETCD_REJOIN_S = 8.0

Card = tuple[str, str, int]  # The kind, the role, and how many nodes at once.


def deal_faults(drill: Drill, stage: Stage) -> None:
    """Random faults for the first half of the time, and ambushes for the second."""
    deal_at_random(drill.faults, stage.seed, (time.monotonic() + stage.until) / 2)
    drill.wait_until_healed()
    ambush(drill, random.Random(f"{stage.seed} ambush"), stage)


def deal_at_random(faults: Faults, seed: int, until: float) -> None:
    hosts: list[Card] = [
        (kind, "host", 1) for kind in (*FREEZES, *KILLS, *PROCESS_FAULTS, *PARTITIONS)
    ]
    hosts += [("kill", "host", 2), ("partition", "host", 2), ("cut_path", "host", 2)]
    control: list[Card] = [(kind, "controller", 1) for kind in (*CONTROL_KINDS, *PARTITIONS)]
    control += [("cut_path", "controller", 1)]
    if faults.lab.ledger == "etcd":
        control += [(kind, "ledger", 1) for kind in CONTROL_KINDS]
        control += [("kill", "controller", 3), ("freeze_daemon", "ledger", 2)]
        control += [("cut_ledger", "controller", 1), ("cut_ledger", "controller", 2)]
        control += [(kind, "ledger", 3) for kind in ("kill", "empty_disk", "old_disk")]
    with ThreadPoolExecutor() as pool:
        dealers = [
            pool.submit(deal, faults, hosts, random.Random(f"{seed} hosts"), 2.0, until),
            pool.submit(deal, faults, control, random.Random(f"{seed} control"), 6.0, until),
        ]
    for dealer in dealers:
        dealer.result()


def deal(faults: Faults, deck: list[Card], rng: random.Random, gap_s: float, until: float) -> None:
    deck = [card for card in deck if faults.can(card[0])]
    while True:
        for kind, role, count in rng.sample(deck, len(deck)):
            gap, lasts = rng.uniform(0.3, gap_s), rng.choice((0.02, 0.3, 1.2, 2.2, 3.5, 7))
            names = rng.sample(faults.lab.names(role), count)
            aimed = role == "host" and count == 1 and rng.random() < 0.7
            end = rng.randrange(2)
            if kind == "cut_path" and role == "controller":
                names += [rng.choice(faults.lab.names("host"))]
            lasts = min(lasts, until - time.monotonic() - gap)
            if lasts < 0:
                return
            time.sleep(gap)
            copies = [it for it in guest_processes(faults.lab.cluster) if it.host in names]
            if aimed and (moving := moving_guests(faults.lab.cluster)):
                copies = [moving[0][end]]
                names = [copies[0].host]
            with faults.during(kind, *names, guest=copies[-end].guest if copies else ""):
                time.sleep(lasts)
            if role == "ledger" and kind in KILLS:
                time.sleep(max(0, min(ETCD_REJOIN_S, until - time.monotonic())))
