"""Drills with one thing broken, after the table "What waits" in docs/guarantees.md."""

import time

from audit.drills.drill import Drill, host_in


def serves_commands(drill: Drill, guest: str, via: str) -> None:
    drill.is_running(guest, via)
    epoch = drill.must("pause", guest, via, ttl="forever")["epoch"]
    drill.must("renew", guest, via, epoch=epoch, ttl="forever")
    drill.must("resume", guest, via, epoch=epoch)
    drill.must("reboot", guest, via)
    drill.must("wake", guest, via, epoch=drill.must("suspend", guest, via)["epoch"])
    drill.must("snapshot", guest, via)
    drill.is_running(guest, via)


def control_plane_away(drill: Drill) -> None:
    guest = drill.create("host-0")
    drill.must("cordon", "host-3")
    controllers = drill.lab.names("controller")
    with drill.faults.during("kill", *controllers):
        serves_commands(drill, guest, "host-0")
        drill.refused("not_here", drill.call("look", guest, "host-1"))
    drill.wait_until_healed()
    if members := drill.lab.names("ledger"):
        with drill.faults.during("freeze_daemon", *members[:2]):
            for via in (*controllers, "host-0"):
                serves_commands(drill, guest, via)
    drill.until("hosts", "", lambda seen: host_in(seen, "host-3")["safe_to_reboot"])
    with drill.faults.during("kill", "host-3"):
        drill.until("hosts", "", lambda seen: host_in(seen, "host-3")["state"] == "silent")
    drill.wait_until_healed()
    drill.until("uncordon", "host-3", bool)
    drill.until("delete", guest, bool)


def ledger_is_lost(drill: Drill) -> None:
    guest = drill.create("host-3")
    drill.must("pause", guest, ttl="forever")
    drill.must("cordon", "host-2")
    # With nowhere to go, the drain is still running when the ledger goes.
    drain = drill.must("drain", hosts=["host-3"], avoid=["host-0", "host-1"])["id"]
    revoked = drill.must("new_token", name="revoked", scope="read")
    drill.must("revoke", revoked["id"])
    drill.must("new_token", name="listed", scope="read")
    time.sleep(2.5)  # Hosts learn of these with their heartbeats.
    drill.lose_ledger()
    drill.wait_until_healed()
    drill.until("look", guest, lambda seen: seen["state"] == "paused")
    drill.until("drain_status", drain, lambda seen: seen["state"] != "cancelled")
    cordoned = [host["name"] for host in drill.must("hosts")["hosts"] if host["cordoned"]]
    drill.expect("the cordons are back", cordoned == ["host-2", "host-3"], cordoned)
    drill.refused(
        "unauthorized", drill.client.call(drill.controller, "hosts", token=revoked["token"])
    )
    drill.client.forget_connections()
    drill.must("tokens")
    drill.must("uncordon", "host-2")
    drill.until("drain_status", drain, lambda seen: seen["state"] == "done")
    drill.expect("the drain went on", drill.must("look", guest)["host"] == "host-2")
    drill.must("uncordon", "host-3")
    drill.must("delete", guest)


def command_line_gives_up(drill: Drill) -> None:
    guest = drill.create("host-0")
    with drill.faults.during("freeze_daemon", *drill.lab.names("controller")):
        began = time.monotonic()
        result = drill.lab.cli("guest", "pause", guest, "--request-id", "typed-in-vain")
        took = time.monotonic() - began
        drill.lab.cli("--version")
        starting = time.monotonic() - began - took
    drill.expect("pause ends in 2 s, once started", took - starting <= 2, (took, starting))
    drill.expect("it says how to withdraw", "typed-in-vain" in result.stderr, result)
    drill.expect("it exits with 3", result.returncode == 3, result)
    drill.wait_until_healed()
    drill.until("look", guest, bool)
    drill.must("resume", guest, pause_request_id="typed-in-vain")
    drill.is_running(guest)
    drill.must("delete", guest)


def host_daemon_away(drill: Drill) -> None:
    held, timed = drill.create("host-0"), drill.create("host-0")
    drill.must("pause", held, ttl="forever")
    drill.must("look", held)
    drill.must("pause", timed, ttl="300ms")
    before = drill.must("look", timed)
    with drill.faults.during("empty_disk", "host-0"):
        drill.refused("unreachable", drill.call("look", timed))
        time.sleep(0.5)
    drill.wait_until_healed()
    after = drill.until("look", timed, bool)
    drill.expect("the guest is adopted", after["pid"] == before["pid"], after)
    drill.expect("its time to live went on", not after["holds"], after)
    drill.is_running(timed)
    drill.must("look", held)
    drill.must("delete", held)
    drill.must("delete", timed)


def lost_replies(drill: Drill) -> None:
    abandoned, retried = drill.create("host-0"), drill.create("host-0")
    with drill.faults.during("freeze_daemon", "host-0"):
        drill.refused("unreachable", drill.call("pause", abandoned, ttl="forever"))
        first_try = drill.call("pause", retried, ttl="forever")
    drill.until("look", retried, bool, "host-0")
    granted = drill.repeat(first_try, "host-0")
    drill.expect("a retry elsewhere is granted", granted.ok, granted)
    with drill.faults.during("freeze_guests", "host-0"):
        for via in (drill.controller, "host-0"):
            frozen = drill.call("pause", abandoned, via, ttl="forever")
            drill.expect("a frozen guest's pause is refused", frozen.status >= 400, frozen)
    time.sleep(1)  # For the late pauses and their withdrawals to land.
    drill.is_running(abandoned)
    drill.must("look", retried)
    drill.must("delete", abandoned)
    drill.must("delete", retried)


def destination_crashes(drill: Drill) -> None:
    guest = drill.create("host-0", "64MiB")
    migration = drill.must("migrate", guest=guest, to="host-1")["id"]
    drill.until("migration", migration, lambda seen: seen["sent_bytes"])
    drill.must("look", guest)
    drill.must("migration", migration)
    with drill.faults.during("kill", "host-1"):
        drill.must("look", guest)
    drill.expect("the migration aborts", drill.outcome(migration)["outcome"] == "aborted")
    drill.wait_until_healed()
    drill.expect("the guest runs on its source", drill.is_running(guest)["host"] == "host-0")
    drill.has_copies(guest, 1)
    drill.must("delete", guest)


def source_loses_power(drill: Drill) -> None:
    guest = drill.create("host-2", "64MiB")
    migration = drill.must("migrate", guest=guest, to="host-3")["id"]
    drill.until("migration", migration, lambda seen: seen["sent_bytes"])
    with drill.faults.during("power_off", "host-2"):
        drill.refused("unreachable", drill.call("look", guest))
    drill.wait_until_healed()
    drill.until("look", guest, lambda seen: seen["state"] == "lost")
    drill.expect("the migration aborts", drill.outcome(migration)["outcome"] == "aborted")
    drill.has_copies(guest, 0)
    drill.must("delete", guest)


def host_is_retired(drill: Drill) -> None:
    drill.must("uncordon", "host-3", force=True)
    guest = drill.create("host-3")
    with drill.faults.during("power_off", "host-3"):
        drill.until("hosts", "", lambda seen: host_in(seen, "host-3")["state"] == "silent")
        drill.refused("unreachable", drill.call("look", guest))
        retired = drill.insist(drill.call("retire", "host-3"))
        named = retired.ok and drill.must("look", guest)["name"] in str(retired.reply["gave_up"])
        drill.expect("it names the guest that it gives up", named, retired)
        drill.until("look", guest, lambda seen: seen["state"] == "lost")
    time.sleep(1.5)  # For its daemon to start again, and report.
    host = host_in(drill.must("hosts"), "host-3")
    drill.expect("it is still retired", host["state"] == "retired", host)
    drill.must("delete", guest)
