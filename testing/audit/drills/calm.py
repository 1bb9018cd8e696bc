"""Drills on a healthy cluster. The rules judge their calls too."""

import itertools
import json
import time

from audit.drills.drill import Drill, host_in
from audit.lab import LINKS_BIT_S, is_fast

BORN_PAUSED = "restored"


def overlapping_holds(drill: Drill) -> None:
    guest = drill.create("host-0")
    for order in itertools.permutations(range(3)):
        drill.is_running(guest)
        epochs = [drill.must("pause", guest, ttl="forever")["epoch"] for _ in order]
        for left, index in zip((2, 1, 0), order, strict=True):
            drill.must("look", guest)
            released = drill.must("resume", guest, epoch=epochs[index])
            told = (released["state"], released["holds_left"])
            drill.expect("a resume counts", told == ("paused" if left else "running", left), told)
            drill.refused("stale_epoch", drill.call("resume", guest, epoch=epochs[index]))
    drill.must("delete", guest)
    drill.refused("not_found", drill.call("look", guest))


def times_to_live(drill: Drill) -> None:
    guest = drill.create("host-0")
    paused = drill.call("pause", guest, ttl="300ms")
    drill.until("look", guest, lambda seen: not seen["holds"])
    drill.refused("hold_lapsed", drill.repeat(paused))
    drill.refused("hold_lapsed", drill.call("renew", guest, epoch=paused.reply["epoch"], ttl="1s"))
    drill.refused("hold_lapsed", drill.call("resume", guest, epoch=paused.reply["epoch"]))
    drill.must("resume", guest, pause_request_id="still-in-transit")
    late = drill.call("pause", guest, ttl="forever", request_id="still-in-transit")
    drill.expect("a withdrawn pause is refused when it arrives", not late.ok, late)
    drill.is_running(guest)
    drill.must("delete", guest)


def run_state_travels(drill: Drill) -> None:
    guest = drill.create("host-0")
    drill.is_running(guest)
    paused = drill.call("pause", guest, ttl="forever")
    rebooted = drill.call("reboot", guest)
    drill.must("checksum", guest)
    drill.must("look", guest)
    drill.move(guest, "host-1")
    drill.must("checksum", guest)
    drill.repeat(paused, "host-1")
    drill.refused("not_here", drill.call("look", guest, "host-0"))
    asleep = drill.must("suspend", guest)["epoch"]
    drill.must("resume", guest, "host-1", epoch=paused.reply["epoch"])
    drill.refused("stale_epoch", drill.call("wake", guest, epoch=paused.reply["epoch"]))
    drill.expect("no resume wakes", not drill.call("resume", guest, epoch=asleep).ok)
    drill.must("look", guest)
    drill.move(guest, "host-2")
    drill.must("wake", guest, epoch=asleep)
    drill.is_running(guest)
    drill.repeat(rebooted)
    drill.move(guest, "host-0")
    seen = drill.is_running(guest)
    drill.expect("the reset ran once", seen["reboots"] == 1, seen)
    drill.must("delete", guest)


def aborts(drill: Drill) -> None:
    guest = drill.create("host-0", "64MiB")
    pid = drill.is_running(guest)["pid"]
    hopeless = drill.must("migrate", guest=guest, to="host-1", deadline="500ms")["id"]
    time.sleep(0.5)
    ended = drill.outcome(hopeless)
    drill.expect("it aborts and says why", ended["outcome"] == "aborted" and ended["reason"], ended)
    drill.has_copies(guest, 1)
    started = drill.call("migrate", guest=guest, to="host-2")
    drill.repeat(started)
    drill.refused("already_migrating", drill.call("migrate", guest=guest))
    drill.until("migration", started.reply["id"], lambda seen: seen["sent_bytes"])
    time.sleep(0.6)  # For /proc to show both copies.
    drill.must("cancel", started.reply["id"])
    drill.expect("a cancel aborts", drill.outcome(started.reply["id"])["outcome"] == "aborted")
    drill.expect("the guest is the same process", drill.is_running(guest)["pid"] == pid)
    drill.has_copies(guest, 1)
    drill.until("hosts", "", lambda seen: not any(h["reserved_bytes"] for h in seen["hosts"]))
    drill.must("delete", guest)


def link_is_kept(drill: Drill, link: str) -> None:
    if link != drill.lab.link:
        drill.lab.set_link(link)
        with drill.faults.during("kill", *drill.lab.names("host")):
            pass
        drill.wait_until_healed()
    mebibytes = 192 if is_fast(link) else 8
    guest = drill.create("host-0", f"{mebibytes}MiB", fill=1, content="random")
    began = time.monotonic()
    ended = drill.outcome(drill.must("migrate", guest=guest, to="host-1")["id"])
    took, floor = time.monotonic() - began, mebibytes * 2**23 / LINKS_BIT_S[link]
    drill.expect("it commits", ended["outcome"] == "committed", ended)
    drill.expect("it is no faster than the link", took >= floor, (took, floor))
    drill.must("checksum", guest)
    drill.must("delete", guest)


def late_repeats(drill: Drill) -> None:
    made = drill.call("create", name="repeated", vcpus=2, memory="2MiB", host="host-0")
    guest = made.reply["id"]
    taken = drill.call("snapshot", guest)
    moved = drill.call("migrate", guest=guest, to="host-1")
    drill.outcome(moved.reply["id"])
    drill.repeat(taken)
    drill.repeat(made)
    drill.move(guest, "host-0")
    drill.repeat(moved)
    drill.expect("a repeat moves nothing", drill.must("look", guest)["host"] == "host-0")
    drill.must("delete", guest)
    drill.repeat(made)
    drill.has_copies(guest, 0)
    cordoned, lifted = drill.call("cordon", "host-3"), drill.call("uncordon", "host-3")
    drained = drill.call("drain", hosts=["host-3"])
    for old, stays in ((lifted, True), (cordoned, False), (drained, False)):
        drill.must("cordon" if stays else "uncordon", "host-3")
        drill.repeat(old)
        host = host_in(drill.must("hosts"), "host-3")
        drill.expect(
            f"a repeated {old.verb} leaves the cordon alone", host["cordoned"] == stays, host
        )
    drill.must("uncordon", "host-3")


def snapshots(drill: Drill) -> None:
    guest = drill.create("host-0")
    taken = drill.call("snapshot", guest)
    drill.repeat(taken, "host-0")
    drill.is_running(guest)
    restored = drill.call("restore", taken.reply["id"], name=BORN_PAUSED, state="paused")
    copy = restored.reply["id"]
    drill.expect("it starts paused", drill.must("look", copy)["state"] == "paused")
    drill.must("checksum", copy)
    drill.must("delete_snapshot", taken.reply["id"])
    again = drill.repeat(restored)
    drill.expect("a repeated restore needs no snapshot", again.reply.get("id") == copy, again)
    drill.must("delete", copy)
    drill.refused("too_late", drill.repeat(taken))
    drill.move(guest, "host-1")
    drill.refused("too_late", drill.repeat(taken))
    drill.must("delete", guest)


def bad_input(drill: Drill) -> None:
    guest = drill.create("host-0", name="taken")
    shape = {"name": "bad", "vcpus": 2, "memory": "2MiB"}
    for code, change, naming in (
        ("invalid", {"vcpus": 65}, "65"),
        ("invalid", {"memory": "512"}, "unit"),
        ("invalid", {"colour": "red"}, "colour"),
        ("no_capacity", {"memory": "1GiB"}, ""),
        ("already_exists", {"name": "taken"}, "taken"),
    ):
        drill.refused(
            code, drill.client.call(drill.controller, "create", "", shape | change), naming
        )
    drill.refused("invalid", drill.call("migrate", guest=guest, to="host-0"), "host-0")
    drill.refused("invalid", drill.call("pause", guest), "ttl")
    for via in (drill.controller, "host-0"):
        intruder = drill.client.call(via, "pause", guest, {"ttl": "forever"}, token="wrong")
        drill.refused("unauthorized", intruder)
        drill.client.forget_connections()  # A server may hang up on a stranger.
    names = [listed["name"] for listed in drill.must("guests")["guests"]]
    drill.expect("no guest was made", "bad" not in names, names)
    drill.expect("nothing changed", drill.must("look", guest)["epoch"] == 0)
    drill.must("delete", guest)


def names_are_reused(drill: Drill) -> None:
    first = drill.create("host-0", name="twin")
    old = drill.must("pause", first, ttl="forever")["epoch"]
    drill.must("delete", first)
    second = drill.create("host-0", name="twin")
    drill.expect("ids are not reused", first != second)
    drill.must("pause", second, ttl="forever")
    stray = drill.call("resume", "twin", epoch=old, guest_id=first)
    drill.expect("guest_id spares the name's new bearer", not stray.ok, stray)
    drill.expect("which is still paused", drill.must("look", second)["state"] == "paused")
    drill.must("delete", second)


def drains(drill: Drill) -> None:
    guest = drill.create("host-3")
    drill.must("drain", hosts=["host-3"], dry_run=True)
    drill.expect(
        "a dry run cordons nothing", not host_in(drill.must("hosts"), "host-3")["cordoned"]
    )
    others = ("host-0", "host-1", "host-2")
    for host in others:
        drill.must("cordon", host)
    drain = drill.must("drain", hosts=["host-3"])["id"]
    blocked = drill.until("drain_status", drain, lambda seen: seen["state"] == "blocked")
    drill.expect("a blocked drain says why", blocked["blockers"][0]["reason"], blocked)
    for host in others:
        drill.must("uncordon", host)
    drill.until("drain_status", drain, lambda seen: seen["hosts"][0]["safe_to_reboot"])
    drill.until("drain_status", drain, lambda seen: seen["state"] == "done")
    drill.expect("the guest has left", drill.is_running(guest)["host"] != "host-3")
    back = drill.call("migrate", guest=guest, to="host-3")
    drill.expect("a cordoned host takes no guest", not back.ok, back)
    drill.must("uncordon", "host-3")
    drill.must("delete", guest)


def command_line(drill: Drill) -> None:
    def exits(code: int, *words: str) -> str:
        result = drill.lab.cli(*words)
        drill.expect(f"{' '.join(words)} exits with {code}", result.returncode == code, result)
        return result.stdout

    exits(0, "guest", "create", "typed", "--memory", "2MiB", "--host", "host-0")
    said = exits(0, "guest", "pause", "typed")
    drill.expect("pause prints its epoch", said == "paused at epoch 1\n", said)
    exits(0, "migrate", "typed", "--to", "host-1")
    exits(0, "drain", "host-1")
    exits(0, "host", "uncordon", "host-1")
    shown = json.loads(exits(0, "guest", "show", "typed", "--json"))
    drill.expect("the hold outlasts the command", shown["state"] == "paused", shown)
    exits(3, "guest", "resume", "typed", "--epoch", "999")
    exits(0, "guest", "resume", "typed", "--epoch", "1")
    exits(0, "guest", "pause", "typed", "--", "true")
    exits(1, "guest", "pause", "typed", "--", "false")
    break_hold = f'"$0" --config "{drill.lab.config}" guest resume typed --epoch $STILLPOINT_EPOCH'
    exits(1, "guest", "pause", "typed", "--", "sh", "-c", break_hold, str(drill.lab.binary))
    shown = json.loads(exits(0, "guest", "show", "typed", "--json"))
    drill.expect("a hold around a command ends with it", not shown["holds"], shown)
    for verb in ("reboot", "snapshot", "suspend", "delete"):
        exits(0, "guest", verb, "typed")
    exits(0, "guest", "list")
    exits(3, "guest", "show", "typed")
    exits(2, "guest", "create", "typed", "--vcpus", "65")
    exits(2, "guest", "frobnicate")
