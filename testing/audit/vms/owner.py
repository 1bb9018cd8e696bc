"""Each VM's owner: it pauses the VM, shuts it down, changes its manager, and recovers it."""

import math
import re
import time
from dataclasses import dataclass

from audit.history import is_doubt
from audit.record import Call, Json, Owners, Rest
from audit.vms.actor import PATIENCE_S, Actor, Stage
from audit.vms.cast import Tenant, Vm


@dataclass(frozen=True)
class Place:
    guests: list[Json]
    domains: dict[str, str]  # The state on each host that has one.

    @property
    def is_one(self) -> bool:
        return len(self.guests) + len(self.domains) == 1


class Owner(Actor):
    def __init__(self, stage: Stage, vm: Vm) -> None:
        super().__init__(stage, vm.name)
        self.vm = vm
        self.tenant = Tenant(vm, stage.recorder)
        self._was_in_libvirt = False

    def boot(self) -> None:
        if self.vm.from_libvirt:
            self._virsh(self.vm.host, "define", self.vm.write_domain(self.site))
            self._virsh(self.vm.host, "autostart", self.name)
            made = self._virsh(self.vm.host, "start", self.name)
        else:
            made = self.insist("create", **self.vm.definition(self.site))
        if not made.ok:
            raise RuntimeError(made)

    def turn(self) -> None:
        self.see_it_run()
        self.nap(*((8, 20) if self.vm.rules.get("pinned") else (1, 4)))
        if self.stage.over.is_set():
            return
        roll = self.rng.random()
        if roll < 0.08:
            self._rest("shutdown")
        elif roll < 0.4 or not self.vm.from_libvirt:
            self._rest("pause")
        else:
            self._change_manager()

    def see_it_run(self, ending: str = "") -> None:
        """Ends no stop but the kind in `ending`, and the hold of a recovery that is in doubt."""
        began = time.monotonic()
        deadline, seen = began + PATIENCE_S, object()
        while time.monotonic() < deadline:
            asked = time.monotonic()
            if (place := self._find()) and place.is_one:
                is_free, seen = self._tend(place, ending)
                time.sleep(0.3)
                if is_free and self.tenant.has_answered(asked):
                    self.expect("a VM runs unless it is stopped", self.name, True)
                    return
            else:
                seen = place
                time.sleep(0.3)
        self.expect("a VM runs unless it is stopped", f"{self.name} since {began}", False, seen)

    def count_owners(self, after: str = "") -> None:
        deadline, last = time.monotonic() + PATIENCE_S, Place([], {})
        while not last.is_one and time.monotonic() < deadline:
            last = self._find() or last
            time.sleep(0 if last.is_one else 0.3)
        guests = [guest["id"] for guest in last.guests]
        self.stage.recorder.add(Owners(self.name, time.monotonic(), guests, [*last.domains], after))
        # The run has failed then, but the rest of it can still find more.
        for host, state in last.domains.items():
            if guests and state == "shut off":
                self._virsh(host, "undefine", self.name)

    def verify(self) -> None:
        """Has the guest read all of its second disk."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            if (answer := self.tenant.ask("verify")).reply.get("verified"):
                break
            time.sleep(1)
        self.expect("the survivors are whole", self.name, answer.reply.get("verified"), answer)

    def _rest(self, kind: str) -> None:
        place = self._find()
        if not place or not place.is_one or (place.domains and kind == "shutdown"):
            return
        asked, self._was_in_libvirt = time.monotonic(), bool(place.domains)
        if place.domains:
            began = self._suspend_domain(*place.domains)
        elif kind == "pause":
            pause = self.insist("pause", place.guests[0]["id"], ttl="forever")
            began = pause.done if pause.ok else math.inf
        else:
            began = self._shut_down(place.guests[0]["id"])
        for _ in range(self.rng.randint(1, 2)):
            if self.vm.from_libvirt and kind == "pause":
                self._change_manager()
            self.nap(0.5, 2.5)
            for guest in (self._find() or place).guests:
                self._look(guest)
        until = time.monotonic()
        self.see_it_run(kind)
        over = time.monotonic()
        self.stage.recorder.add(
            Rest(self.name, kind, asked, began, until, over, self._was_in_libvirt)
        )

    def _suspend_domain(self, host: str) -> float:
        """A drain's takeover may undo that, so it waits for none."""
        if not self.stage.maintenance.acquire(blocking=False):
            return math.inf
        try:
            suspend = self._virsh(host, "suspend", self.name)
        finally:
            self.stage.maintenance.release()
        return suspend.done if suspend.ok else math.inf

    def _shut_down(self, guest: str) -> float:
        if self.insist("shutdown", guest, force=True, timeout="3s").ok:
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline:
                if (look := self.call("look", guest)).reply.get("state") == "stopped":
                    return look.done
                time.sleep(0.2)
        return math.inf

    def _change_manager(self) -> None:
        if not ((place := self._find()) and place.is_one):
            return
        self._was_in_libvirt = True
        if place.domains:
            (host,) = place.domains
            answer = self.insist("import", self.name, host=host, domain=self.name)
        else:
            guest = place.guests[0]["id"]
            for _ in range(20):
                answer = self.insist("export", self.name, guest_id=guest, autostart=True)
                if answer.code != "already_migrating":
                    break
                time.sleep(0.3)
        self.count_owners(answer.verb)

    def _find(self) -> Place | None:
        """None if somebody does not answer, or the guests changed while libvirt was asked."""
        guests, domains = self._guests(), dict[str, str]()
        if guests is None:
            return None
        if self.vm.from_libvirt:
            for host in self.site.machines:
                listed = self._virsh(host, "list", "--all")
                if not listed.ok:
                    return None
                if row := re.search(rf" {self.name} +(.*\S)", listed.reply["printed"]):
                    domains[host] = row[1]
            again = self._guests()
            if again is None or [it["id"] for it in again] != [it["id"] for it in guests]:
                return None
        return Place(guests, domains)

    def _guests(self) -> list[Json] | None:
        listed = self.call("guests")
        if not listed.ok:
            return None
        guests = [guest for guest in listed.reply["guests"] if guest["name"] == self.name]
        is_unsure = listed.reply.get("awaited") or any(it.get("unconfirmed") for it in guests)
        return None if is_unsure else guests

    def _look(self, guest: Json) -> Call:
        """Recovers it if it is lost. A guest that restarts by itself gets no help."""
        look = self.call("look", guest["id"])
        needs_help = look.reply.get("state") == "lost" and guest["restart"] == "never"
        if needs_help and self.call("recover", guest["id"]).code == "lost":
            self.call("recover", guest["id"], afresh=True)
        return look

    def _tend(self, place: Place, ending: str) -> tuple[bool, object]:
        for host, state in place.domains.items():
            if state == "paused" and ending:
                self._virsh(host, "resume", self.name)
            # Under a drain that would put a VM on a host that may have been called safe.
            if state == "shut off" and self.stage.maintenance.acquire(blocking=False):
                try:
                    self._virsh(host, "start", self.name)
                finally:
                    self.stage.maintenance.release()
            return state == "running", place
        look = self._look(place.guests[0])
        if not look.ok or look.reply["state"] == "lost":
            return False, look
        for hold in look.reply["holds"]:
            if is_doubt(hold) or hold["kind"] == ending == "pause":
                self.call("resume", look.subject, epoch=hold["epoch"])
        is_going_down = look.reply["state"] == "stopped" or look.reply.get("shutdown")
        if ending == "shutdown" and is_going_down:
            self.call("start", look.subject)
        return look.reply["state"] == "running", look

    def _virsh(self, host: str, *words: str) -> Call:
        sent = time.monotonic()
        timeout_s = 3 if words[0] == "list" else 30
        is_done, printed = self.site.machines[host].virsh(*words, timeout_s=timeout_s)
        status, done, body = 200 if is_done else 0, time.monotonic(), {"words": words}
        call = Call(
            "virsh", self.name, host, body, sent, done, 0, status, "", {"printed": printed}, ""
        )
        self.stage.recorder.add(call)
        return call
