"""Runs all the clients at once, each in its own thread."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from audit.load import administrators, guest_users, operators
from audit.load.actor import Actor, Stage

Turn = Callable[[Actor], None]

CAST: list[tuple[Turn, int]] = [
    (guest_users.hold, 14),
    (guest_users.watch, 5),
    (guest_users.suspend, 3),
    (guest_users.wake_once, 1),
    (guest_users.reboot, 3),
    (guest_users.replay, 3),
    (guest_users.snapshot, 2),
    (guest_users.withdraw_abandoned, 1),
    (operators.create_again, 1),
    (operators.migrate, 5),
    (administrators.drain, 2),
    (administrators.cordon, 1),
    (administrators.revoke, 1),
    (administrators.bear_tokens, 2),
    (administrators.reuse_name, 1),
    (administrators.recover_any, 1),
    (administrators.list_everything, 1),
]


def populate(stage: Stage) -> None:
    for role in operators.roles(stage.lab.link):
        operators.create(Actor(stage, f"first-{role}"), role)


def play(stage: Stage) -> list[BaseException]:
    """Returns once every client has finished its last turn, with what stopped any of them."""
    others_done = threading.Event()

    def perform(name: str, turn: Turn) -> None:
        actor = Actor(stage, name.replace("_", "-"))
        while actor.playing:
            turn(actor)

    def keep(role: str) -> None:
        # The others retry until a keeper tells them that their guest is gone, so it outlasts them.
        actor = Actor(stage, role)
        while not others_done.is_set():
            operators.keep(actor, role)

    parts = [
        partial(perform, f"{turn.__name__}{index}", turn)
        for turn, count in CAST
        for index in range(count)
    ]
    with ThreadPoolExecutor(len(parts) + len(stage.guests)) as pool:
        try:
            keepers = [pool.submit(keep, role) for role in list(stage.guests)]
            others = [pool.submit(part) for part in parts]
            wait(others)
            others.append(pool.submit(withdraw_the_rest, stage))
            wait(others)
        except BaseException:
            stage.interrupted = True
            raise
        finally:
            others_done.set()
    return [error for future in keepers + others if (error := future.exception())]


def withdraw_the_rest(stage: Stage) -> None:
    actor = Actor(stage, "last-withdrawals")
    while stage.abandoned and not stage.interrupted:
        guest_users.withdraw_abandoned(actor)
