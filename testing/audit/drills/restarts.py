"""Drills for guests that are started again. The rules judge their histories across that."""

from audit.drills.drill import Drill, DrillError, host_in
from audit.drills.vms import local_folder, write_image
from audit.record import Call, Json

# More than a guest lists one by one.
MANY_REBOOTS = 40
MANY_PAUSES = 300
DISK = "restarted.raw"


class Owner:
    """Keeps what its guest has answered, and repeats all of it after each restart."""

    def __init__(self, drill: Drill, guest: str) -> None:
        self.drill = drill
        self.guest = guest
        self.answered: list[Call] = []

    def tell(self, verb: str, **body: object) -> int:
        call = self.drill.insist(self.drill.call(verb, self.guest, "", "", **body))
        if not call.ok:
            raise DrillError(call)
        self.answered.append(call)
        return int(call.reply["epoch"])

    def restart_by(self, fault: str) -> Json:
        """Returns the guest as it came back."""
        drill = self.drill
        drill.until_durable(self.answered[-1])
        before = drill.patiently("look", self.guest)
        with drill.faults.during(fault, before["host"], guest=self.guest):
            pass
        drill.wait_until_healed()
        back = drill.until("look", self.guest, lambda it: it["pid"] not in (None, before["pid"]))
        for call in self.answered:
            drill.insist(drill.repeat(call))
        return back


def is_left_out(drill: Drill) -> bool:
    is_mixed = len({drill.lab.nodes[host].argv[0] for host in drill.lab.names("host")}) > 1
    if is_mixed:
        print("LEFT OUT: restarts, of which earlier releases promise less")
    return is_mixed


def keep_holds_and_requests(drill: Drill) -> None:
    if is_left_out(drill):
        return
    guest = drill.create("host-0", restart="on-failure")
    owner = Owner(drill, guest)
    for _ in range(MANY_REBOOTS):
        owner.tell("reboot")
    for _ in range(MANY_PAUSES):
        owner.tell("pause", ttl="1ms")
    for fault in ("kill_guest", "power_off"):
        owner.tell("wake", epoch=owner.tell("suspend"))
        owner.tell("resume", epoch=owner.tell("pause", ttl="forever"))
        held = [owner.tell("pause", ttl=ttl) for ttl in ("forever", "600s")]
        back = owner.restart_by(fault)
        kept = [hold["epoch"] for hold in back["holds"] if hold["epoch"] in held]
        drill.expect("it comes back with its holds", kept == held, back)
        for epoch in held:
            drill.refused("hold_lapsed", drill.insist(drill.call("resume", guest, epoch=epoch)))
        drill.is_running(guest)
    drill.patiently("delete", guest)


def keep_a_vms_power(drill: Drill) -> None:
    offer = host_in(drill.must("hosts"), "host-0").get("qemu")
    # The first VM's drill has judged whether the run may go without.
    if is_left_out(drill) or not offer or offer["unusable"]:
        return
    write_image(local_folder(drill, "host-0") / DISK)
    vm = {"accelerator": "tcg", "disks": [{"path": DISK, "storage": "local"}]}
    guest = drill.create("host-0", "16MiB", vcpus=1, machine="qemu", vm=vm, restart="on-failure")
    owner = Owner(drill, guest)
    shutdown = owner.tell("shutdown", force=True, timeout="1ms")
    drill.until("look", guest, lambda seen: seen["state"] == "stopped")
    back = owner.restart_by("power_off")
    drill.expect("it comes back stopped", back["state"] == "stopped", back)
    owner.tell("start", epoch=shutdown)
    owner.restart_by("power_off")
    drill.until("look", guest, lambda seen: seen["executing"])
    drill.patiently("delete", guest)
    left = drill.until("disks", "", lambda it: [d["state"] for d in it["disks"]] == ["orphaned"])
    drill.patiently("delete_orphan", left["disks"][0]["id"])
