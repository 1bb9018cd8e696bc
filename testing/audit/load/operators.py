"""Clients that create, delete, recover and move guests."""

import re

from audit.lab import is_fast
from audit.load.actor import Actor, Guest
from audit.processes import guest_processes
from audit.record import Call, Json

ROLES: dict[str, Json] = {
    "plain": {"vcpus": 2, "memory": "4MiB"},
    "wide": {"vcpus": 64, "memory": "4MiB", "write_rate": "1MiB/s"},
    "hot": {"vcpus": 4, "memory": "4MiB", "write_rate": "16MiB/s", "working_set": 0.5, "skew": 0},
    "rebooter": {"vcpus": 4, "memory": "2MiB", "reboot_every": "100ms", "content": "mixed"},
    "sparse": {"vcpus": 3, "memory": "8MiB", "fill": 0.3, "drift": "200ms", "write_bytes": 4096},
    "held": {"vcpus": 2, "memory": "2MiB"},
    "sleeper": {"vcpus": 2, "memory": "2MiB", "reboot_every": "100ms"},
    "small": {"vcpus": 2, "memory": "1MiB", "fill": 0.1, "working_set": 0.05},
    "tiny": {
        "vcpus": 2,
        "memory": "1MiB",
        "fill": 0.1,
        "working_set": 0.05,
        "reboot_every": "30ms",
    },
    "brief": {"vcpus": 2, "memory": "1MiB"},
}
# A guest gets a stream for each 16 MiB, and would hog a slow link.
FAST_LINK_ROLES: dict[str, Json] = {
    "large": {"vcpus": 2, "memory": "48MiB", "fill": 0.7, "content": "mixed"},
    "torrent": {"vcpus": 2, "memory": "32MiB", "write_rate": "400MiB/s", "working_set": 0.5},
}


def roles(link: str) -> dict[str, Json]:
    return ROLES | FAST_LINK_ROLES if is_fast(link) else ROLES


def is_long_lived(name: str) -> bool:
    """Whether a guest of this name is deleted only once it is lost."""
    role = name.removeprefix("first-").partition("-")[0]
    return role != "brief" and role in ROLES | FAST_LINK_ROLES


def create(actor: Actor, role: str) -> None:
    while True:
        body = actor.new(name=actor.new_id(), **roles(actor.stage.lab.link)[role])
        made = first_try = actor.send("create", "", body)
        if made.unknown:
            made = actor.insist("create", "", body)
        if made.ok:
            break
        actor.wait_to_retry(made)
    # Once the ledger has lost its disk, a repeated create may give the name to a second guest.
    by_name = first_try.ok and actor.chance(0.5)
    if not by_name:
        actor.stage.creations.append(made)
    actor.stage.guests[role] = Guest(made.reply["id"], body["name"], made.reply["host"], by_name)


def create_again(actor: Actor) -> None:
    """Repeats an old create, whose guest may have moved, died or been forgotten since."""
    actor.rest(0.3)
    if actor.stage.creations:
        actor.send("create", "", actor.rng.choice(actor.stage.creations).body)


def keep(actor: Actor, role: str) -> None:
    """Recovers or replaces the role's guest when it is lost, and the brief one now and then."""
    actor.rest(0.2)
    guest = actor.stage.guests[role]
    if role in ("held", "sleeper") and guest.standing is None:
        take_standing_stop(actor, guest, role)
    seen = actor.send("look", guest.id)
    if seen.reply.get("rescued"):
        recovered = actor.send("recover", guest.id, actor.new())
        # Only a host whose power was cut is retired.
        if asked := re.search(r"--powered-off ([\w,-]+)", recovered.reply.get("detail", "")):
            recovered = actor.send("recover", guest.id, actor.new(powered_off=asked[1].split(",")))
        if recovered.code != "lost":  # Or the file has gone with its disk.
            return
    # A ledger that forgot a guest whose host also lost power can only say `not_found`.
    dead = seen.reply.get("state") == "lost" or seen.code in ("lost", "not_found")
    if (dead and not has_process(actor, guest)) or (role == "brief" and actor.chance(0.08)):
        delete(actor, guest)
        create(actor, role)


def take_standing_stop(actor: Actor, guest: Guest, role: str) -> None:
    body = {"request_id": f"standing-{guest.name}"}
    verb, body = ("pause", {**body, "ttl": "forever"}) if role == "held" else ("suspend", body)
    if (stopped := actor.send(verb, guest.id, body)).ok:
        guest.standing = stopped


def has_process(actor: Actor, guest: Guest) -> bool:
    return any(found.guest == guest.id for found in guest_processes(actor.stage.lab.cluster))


def delete(actor: Actor, guest: Guest) -> None:
    """Others go on using the guest until the delete is answered."""
    while not (deleted := actor.send("delete", guest)).ok:
        if deleted.code == "not_found" and not has_process(actor, guest):
            break
        actor.wait_to_retry(deleted)
    guest.gone = True
    if (started := actor.send("migrate", "", actor.new(guest=guest.id, deadline="2s"))).ok:
        follow(actor, started)


def migrate(actor: Actor) -> None:
    actor.rest(0.1)
    guest = actor.any_guest()
    body = actor.new(
        guest=guest.id, deadline=actor.rng.choice(("150ms", "700ms", "2s", "3s", "6s", "20s"))
    )
    if actor.chance(0.5):
        body["to"] = actor.rng.choice(actor.stage.lab.names("host"))
    if actor.chance(0.2):
        body["max_blackout"] = actor.rng.choice(("5ms", "30ms"))
    actor.send("look", guest)
    actor.send("meter", guest)
    started = actor.insist("migrate", "", body)
    if not started.ok:
        return
    migration = started.reply["id"]
    if actor.chance(0.25):
        actor.rest(0.15)
        actor.send("cancel", migration, actor.new())
    follow(actor, started)
    actor.send("history", guest)
    actor.send("meter", guest)
    actor.send("look", guest)
    actor.send("migration", migration)
    if actor.chance(0.3):
        actor.send("migrate", "", body)


def follow(actor: Actor, started: Call) -> None:
    """Polls a migration until it has landed, or the ledger has forgotten it."""
    polled = started
    while polled.reply.get("landed") is None and polled.code != "not_found":
        actor.wait_to_retry(polled)
        polled = actor.send("migration", started.reply["id"])
