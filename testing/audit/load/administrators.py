"""Clients that cordon and drain hosts as rival jobs, revoke tokens, reuse names and recover guests."""

import time

from audit.load.actor import Actor
from audit.record import Json


def sign_in(actor: Actor) -> None:
    """Gives the actor a token of its own name, which owns its cordons."""
    if not actor.token:
        body = actor.new(name=actor.name, scope="admin")
        actor.token = actor.insist("new_token", "", body).reply["token"]


def contested_host(actor: Actor) -> str:
    """Jobs meet on one host, which changes with time, so that the others have room."""
    hosts = actor.stage.lab.names("host")
    return hosts[int(time.monotonic() / 6) % len(hosts)]


def drain(actor: Actor) -> None:
    sign_in(actor)
    actor.rest(0.8)
    host = contested_host(actor)
    started = actor.insist("drain", "", actor.new(hosts=[host], deadline="5s"))
    if started.ok:
        actor.send("drain", "", started.body)
        patience = time.monotonic() + (0.3 if actor.chance(0.2) else 6)
        while actor.playing and time.monotonic() < patience:
            actor.send("drain_migrations", started.reply["id"])
            if actor.send("drain_status", started.reply["id"]).reply.get("state") == "done":
                break
            actor.rest(0.1)
        actor.insist("cancel_drain", started.reply["id"], actor.new())
        actor.rest(0.5)
        actor.insist("uncordon", host, actor.new(drain=started.reply["id"]))
    end_own_cordons(actor)


def cordon(actor: Actor) -> None:
    sign_in(actor)
    actor.rest(0.8)
    host = contested_host(actor)
    taken = actor.insist("cordon", host, actor.new(reason=actor.name))
    if not taken.ok:
        return
    for other in taken.reply["cordons"]:
        if other["owner"] != actor.name:
            actor.send("uncordon", host, actor.new(id=other["id"]))
    actor.rest(0.4)
    named: Json = {"id": taken.reply["cordon"]} if actor.chance(0.5) else {}
    actor.insist("uncordon", host, actor.new(**named))
    actor.send("cordon", host, taken.body)
    end_own_cordons(actor)


def end_own_cordons(actor: Actor) -> None:
    """Those that a call without an answer took, or that a ledger got back."""
    for host in actor.send("hosts").reply.get("hosts", []):
        for left in host["cordons"]:
            if left["owner"] == actor.name:
                actor.insist("uncordon", host["name"], actor.new(id=left["id"]))


def revoke(actor: Actor) -> None:
    actor.rest(0.5)
    issued = actor.insist("new_token", "", actor.new(name=actor.new_id(), scope="read"))
    if not issued.ok:
        return
    actor.stage.tokens.append(issued.reply["token"])
    actor.rest(0.3)
    actor.send("tokens")
    if actor.chance(0.8):
        actor.insist("revoke", issued.reply["id"], actor.new())


def bear_tokens(actor: Actor) -> None:
    """Shows tokens that may have been revoked, the newest most often."""
    actor.rest(0.08)
    if tokens := actor.stage.tokens:
        actor.token = actor.rng.choice(tokens[-2:] if actor.chance(0.6) else tokens)
        if actor.chance(0.4):
            actor.send("hosts")
        else:
            actor.send("look", actor.any_guest())


def reuse_name(actor: Actor) -> None:
    """Gives one name to guest after guest, and stamps each."""
    actor.rest(0.5)
    body = actor.new(name=actor.name, vcpus=2, memory="1MiB")
    made = actor.insist("create", "", body)
    if made.ok:
        actor.send("suspend", made.reply["id"], actor.new())
        actor.send("look", made.reply["id"])
        actor.insist("delete", made.reply["id"])
        actor.send("look", made.reply["id"])
        actor.send("create", "", body)
    for listed in actor.send("guests").reply.get("guests", []):
        if listed["name"] == actor.name:
            actor.insist("delete", listed["id"])


def recover_any(actor: Actor) -> None:
    """Mostly of guests that are alive, which must not start again."""
    actor.rest(0.4)
    actor.send("recover", actor.any_guest().id, actor.new())


def list_everything(actor: Actor) -> None:
    actor.send("hosts" if actor.chance(0.8) else actor.rng.choice(("guests", "snapshots")))
    actor.rest(0.05)
