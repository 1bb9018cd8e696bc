"""Clients that hold, suspend, reboot, snapshot and watch guests."""

import time

from audit.load.actor import Actor, Guest
from audit.record import Call

# How long a daemon is left to withdraw a pause by itself.
ABANDON_S = 7.0


def watch(actor: Actor) -> None:
    actor.send("checksum" if actor.chance(0.08) else "look", actor.any_guest())
    actor.rest(0.015)


def hold(actor: Actor) -> None:
    actor.rest(0.2)
    guest = actor.any_guest()
    ttl = actor.rng.choice(("forever", "forever", "40ms", "300ms", "5000ms"))
    paused = actor.send("pause", guest, actor.new(ttl=ttl, holder=actor.name))
    if paused.unknown:
        if paused.status and actor.chance(0.3):
            actor.stage.abandoned.append((guest, paused))
            return
        if actor.chance(0.5):
            paused = actor.insist("pause", guest, paused.body)
        if not paused.ok:
            withdraw(actor, guest, paused)
    if not paused.ok:
        return
    epoch = paused.reply["epoch"]
    inspect_twice(actor, guest, 1.0 if actor.chance(0.05) else 0.05)
    if ttl != "forever" and actor.chance(0.4):
        renewed = actor.insist("renew", guest, actor.new(epoch=epoch, ttl=ttl))
        guest.answered.append(renewed)
        inspect_twice(actor, guest, 0.05)
    if actor.chance(0.2):
        withdraw(actor, guest, paused)
    else:
        resume = actor.new(epoch=epoch, guest_id=guest.id)
        guest.answered.append(actor.insist("resume", guest, resume))
    guest.answered.append(paused)


def withdraw(actor: Actor, guest: Guest, pause: Call) -> None:
    actor.insist("resume", guest, actor.new(pause_request_id=pause.request_id))


def withdraw_abandoned(actor: Actor) -> None:
    abandoned = actor.stage.abandoned
    while abandoned and time.monotonic() > abandoned[0][1].done + ABANDON_S:
        withdraw(actor, *abandoned.popleft())
    actor.rest(0.2)


def inspect_twice(actor: Actor, guest: Guest, mean_gap_s: float) -> None:
    verb = "checksum" if actor.chance(0.2) else "look"
    actor.send(verb, guest)
    actor.rest(mean_gap_s)
    actor.send(verb, guest)


def suspend(actor: Actor) -> None:
    actor.rest(0.3)
    guest = actor.any_guest()
    suspended = actor.insist("suspend", guest, actor.new())
    guest.answered.append(suspended)
    if suspended.ok:
        epoch = suspended.reply["epoch"]
        actor.send("resume", guest, actor.new(epoch=epoch))
        inspect_twice(actor, guest, 0.15)
        guest.answered.append(actor.insist("wake", guest, actor.new(epoch=epoch)))


def wake_once(actor: Actor) -> None:
    """Gives a wake that was answered `unreachable` time to act late."""
    guest = actor.any_guest()
    suspended = actor.insist("suspend", guest, actor.new())
    actor.rest(0.1)
    if suspended.ok:
        woken = actor.send("wake", guest, actor.new(epoch=suspended.reply["epoch"]))
        if woken.code == "unreachable":
            time.sleep(ABANDON_S)
        if not woken.final:
            actor.insist("wake", guest, woken.body)
    actor.rest(0.1)


def reboot(actor: Actor) -> None:
    actor.rest(0.15)
    guest = actor.any_guest()
    actor.send("look", guest)
    guest.answered.append(actor.insist("reboot", guest, actor.new()))
    actor.send("look", guest)


def replay(actor: Actor) -> None:
    """Sends an answered command again: as a repeat, or as a stale one under a new id."""
    actor.rest(0.05)
    guest = actor.any_guest()
    if guest.standing and actor.chance(0.1):
        wrong_verb = "wake" if guest.standing.verb == "pause" else "resume"
        actor.send(wrong_verb, guest, actor.new(epoch=guest.standing.reply["epoch"]))
    elif guest.answered and (old := actor.rng.choice(guest.answered)).final:
        if old.verb in ("resume", "wake") and actor.chance(0.6):
            verb = actor.rng.choice(("resume", "wake"))
            actor.send(verb, guest, actor.new(epoch=old.body["epoch"]))
        else:
            actor.send(old.verb, guest, old.body)


def snapshot(actor: Actor) -> None:
    """Takes a snapshot, and sometimes reads its file back by restoring it as a paused guest."""
    actor.rest(0.2)
    guest = actor.any_guest()
    taken = actor.insist("snapshot", guest, actor.new())
    if not taken.ok:
        return
    if actor.chance(0.5):
        actor.rest(0.2)
        actor.send("snapshot", guest, taken.body)
    if actor.chance(0.5):
        body = actor.new(name=actor.new_id(), state="paused")
        restored = actor.insist("restore", taken.reply["id"], body)
        if restored.ok:
            actor.send("checksum", restored.reply["id"])
            actor.insist("delete", restored.reply["id"])
    actor.send("delete_snapshot", taken.reply["id"])
