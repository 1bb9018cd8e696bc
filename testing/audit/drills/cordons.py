"""The drill for P7: two jobs want the same host empty."""

from audit.drills.drill import Drill, host_in


def are_owned(drill: Drill) -> None:
    other = drill.must("new_token", name="other-job", scope="admin")["token"]
    guest = drill.create("host-3")
    theirs = drill.must("cordon", "host-3", token=other)["cordon"]
    drains = []
    for _ in range(2):
        drains.append(drill.must("drain", hosts=["host-3"])["id"])
        drill.until("drain_status", drains[-1], lambda seen: seen["state"] == "done")
    drill.expect("two safe drains must be told apart", not drill.call("uncordon", "host-3").ok)
    drill.refused("forbidden", drill.call("uncordon", "host-3", id=theirs))
    drill.must("hosts")
    drill.must("uncordon", "host-3", drain=drains[0])
    safe = [drill.must("drain_status", it)["hosts"][0]["safe_to_reboot"] for it in drains]
    drill.expect("only the drain with a cordon calls it safe", safe == [False, True], safe)
    drill.must("uncordon", "host-3")
    left = [cordon["id"] for cordon in host_in(drill.must("hosts"), "host-3")["cordons"]]
    drill.expect("the other job's cordon stays", left == [theirs], left)
    drill.refused("no_capacity", drill.call("migrate", guest=guest, to="host-3"))
    drill.must("uncordon", "host-3", id=theirs, force=True)
    drill.must("hosts")
    drill.move(guest, "host-3")
    drill.must("delete", guest)
