"""The operators of the storm of VMs: they move VMs, drain hosts and run rollouts."""

import time

from audit.record import Json
from audit.vms.actor import PATIENCE_S, Actor

DRAIN_S, ROLLOUT_S = 15, 60
# The others each have a pinned VM.
DRAINABLE = ("host-1", "host-2")
BLOCKED = "host-3"


class Mover(Actor):
    def turn(self) -> None:
        self.nap(0.2, 1.5)
        guests = [it for it in self.call("guests").reply.get("guests", []) if not it["pinned"]]
        if not guests:
            return
        guest = self.rng.choice(guests)["id"]
        self.call("look", guest)
        order = self.insist(
            "migrate",
            guest=guest,
            deadline=self.rng.choice(("20s",) * 7 + ("3s",)),
            max_blackout=self.rng.choice(("300ms", "300ms", "150ms", "2s")),
        )
        if not order.ok:
            return
        if self.rng.random() < 0.08:
            self.nap(0, 2)
            self.call("cancel", order.reply["id"])
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            self.call("look", guest)
            seen = self.call("migration", order.reply["id"])
            if seen.reply.get("landed") and seen.reply["outcome"]:
                break
            time.sleep(0.15)
        self.expect("every command ends", "a migration lands", seen.reply.get("landed"), seen)
        self.call("look", guest)
        self.call("history", guest)


class Maintainer(Actor):
    """Drains a host and runs a rollout in turn. Each takes libvirt's domains over."""

    def turn(self) -> None:
        for work in (self._drain, self._roll_out):
            self.nap(12, 20)
            if not self.stage.over.is_set():
                with self.stage.maintenance:
                    work()

    def _drain(self) -> None:
        host = self.rng.choice(DRAINABLE)
        terms: Json = {"import": {}, "avoid": [BLOCKED]}
        order = self.insist("drain", hosts=[host], **terms)
        if not order.ok:
            return
        drain, deadline = order.reply["id"], time.monotonic() + DRAIN_S
        while time.monotonic() < deadline:
            self.call("hosts")
            if self.call("drain_status", drain).reply.get("state") == "done":
                self.nap(1, 3)
                break
            time.sleep(0.2)
        self.call("drain_migrations", drain)
        self.insist("cancel_drain", drain)
        self.insist("uncordon", host, drain=drain)

    def _roll_out(self) -> None:
        hosts = ["host-0", self.rng.choice(DRAINABLE), BLOCKED]
        terms: Json = {"import": {}, "max_hosts_down": self.rng.choice((1, 2))}
        order = self.insist("rollout", hosts=hosts, **terms)
        if not order.ok:
            return
        rollout, deadline = order.reply["id"], time.monotonic() + ROLLOUT_S
        while time.monotonic() < deadline and not self.stage.over.is_set():
            self.call("hosts")
            turns = self.call("rollout_status", rollout).reply.get("hosts", [])
            for turn in turns:
                if turn["state"] == "ready":
                    self._patch(rollout, turn["name"])
            if turns and all(it["state"] == "done" or it["name"] == BLOCKED for it in turns):
                break
            time.sleep(0.2)
        self._cancel(rollout, hosts)

    def _patch(self, rollout: str, host: str) -> None:
        path = f"{rollout}/hosts/{host}"
        begun = self.insist("begin", host, path)
        if not begun.ok:
            return
        time.sleep(self.rng.uniform(0.5, 2))
        with self.stage.host_fault, self.stage.faults.during("power_off", host):
            time.sleep(self.rng.uniform(0.2, 2))
        for _ in range(self.rng.randint(3, 12)):
            for guest in self.call("guests").reply.get("guests", []):
                if guest["host"] == host:
                    self.call("look", guest["id"])
            time.sleep(0.3)
        self.insist("finish", host, path, ok=True, patch_number=begun.reply["patch_number"])

    def _cancel(self, rollout: str, hosts: list[str]) -> None:
        self.insist("cancel_rollout", rollout)
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            turns = self.insist("rollout_status", rollout).reply.get("hosts", [])
            if all(turn["state"] != "patching" for turn in turns):
                break
            time.sleep(0.3)
        for host in hosts:
            self.insist("uncordon", host, drain=rollout)
