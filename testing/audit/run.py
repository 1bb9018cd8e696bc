"""One run from start to end: the drills, the storm with its faults, and the aftermath."""

import multiprocessing
import os
import signal
import time
import traceback
from collections.abc import Callable
from functools import partial
from multiprocessing.process import BaseProcess

from audit.client import Client
from audit.drills import (
    absence,
    access,
    aftermath,
    calm,
    cordons,
    deletions,
    events,
    files,
    final_pauses,
    last_copy,
    late,
    outages,
    overload,
    placement,
    restarts,
    vms,
)
from audit.drills.drill import Drill
from audit.faults import Faults
from audit.lab import Lab
from audit.load import nemesis, storm
from audit.load.actor import Stage
from audit.processes import command_line, guest_processes
from audit.record import Recorder
from audit.watch import read_witnesses, watch

Script = Callable[[Drill], None]

DRILLS: list[tuple[str, Script]] = [
    ("holds overlap", calm.overlapping_holds),
    ("holds lapse or are withdrawn", calm.times_to_live),
    ("run state travels", calm.run_state_travels),
    ("aborts leave nothing", calm.aborts),
    ("late repeats do not act again", calm.late_repeats),
    ("snapshots restore", calm.snapshots),
    ("a fetched file is whole, or fails", files.are_whole_or_fail),
    ("bad input changes nothing", calm.bad_input),
    ("names are reused, ids are not", calm.names_are_reused),
    ("deleted guests are not moved", deletions.refuse_migrations),
    ("drains block and retry", calm.drains),
    ("cordons are counted and owned", cordons.are_owned),
    ("placement rules bind moves and drains", placement.rules_bind_moves_and_drains),
    ("a VM keeps its writes and its run state", vms.keep_their_writes),
    ("a request past its deadline does nothing", late.deadlines_are_kept),
    ("the event log tells a guest's life", events.tell_a_guests_life),
    ("each change has one event, while controllers die", events.outlive_controllers),
    ("the CLI's exit codes", calm.command_line),
    ("tokens keep to their scopes", access.scopes),
    ("limits are kept", access.limits),
    ("a backlog refuses only pauses", overload.commands_back_up),
    ("the CLI outlasts a frozen cluster", outages.command_line_gives_up),
    ("the ledger is rebuilt", outages.ledger_is_lost),
    ("deletions outlive the ledger", deletions.outlive_the_ledger),
    ("deletions need no ledger", deletions.need_no_ledger),
    ("the control plane is away", outages.control_plane_away),
    ("a host's daemon is away", outages.host_daemon_away),
    ("replies are lost", outages.lost_replies),
    ("slow final pauses are lifted", final_pauses.overruns_are_lifted),
    ("the destination stutters", final_pauses.destination_stutters),
    ("the destination crashes", outages.destination_crashes),
    ("the last copy goes on", last_copy.goes_on),
    ("a guest that has been given go outlives its source", last_copy.outlives_its_source),
    ("the last copy is saved, named and recovered", last_copy.is_saved),
    ("a long blackout is reported", final_pauses.overrun_is_reported),
    ("a guest goes on beside its sealed source", final_pauses.source_lingers),
    ("late commands do not act", late.commands_expire),
    ("a cut-off controller steps aside", access.controller_is_cut_off),
    ("absence needs evidence", absence.waits_for_a_host),
    ("one empty host speaks for no other", absence.outlasts_an_empty_host),
    ("a host relearns revocations", access.revocation_returns_to_an_empty_host),
    ("the source loses power", outages.source_loses_power),
]
# The watcher and the nemesis scan /proc, which would take seconds beside the clients' threads.
FORK = multiprocessing.get_context("fork")


def run(lab: Lab, recorder: Recorder, seed: int, seconds: float, link: str) -> None:
    client = Client(lab, recorder)
    faults = Faults(lab, recorder)
    drill = Drill(client, faults, recorder)
    perform(drill, "the lab starts", learn_cluster)
    stop_watching, parent = FORK.Event(), os.getpid()
    watcher = fork(
        lambda: watch(
            partial(guest_processes, lab.cluster),
            recorder,
            lambda: stop_watching.is_set() or os.getppid() != parent,
        )
    )
    try:
        for promise, script in DRILLS:
            perform(drill, promise, script)
        perform(drill, "nothing is left", aftermath.nothing_is_left)
        perform(drill, "a restart keeps holds and requests", restarts.keep_holds_and_requests)
        perform(drill, "a restart keeps a VM off or on", restarts.keep_a_vms_power)
        perform(drill, "a copy keeps to its link", partial(calm.link_is_kept, link=link))
        stage = Stage(lab, client, seed, time.monotonic())
        perform(drill, "every command ends", partial(weather, stage=stage, seconds=seconds))
        survivors = partial(aftermath.survivors_are_whole, guests=list(stage.guests.values()))
        perform(drill, "the survivors are whole", survivors)
        perform(drill, "the cluster still drains", aftermath.cluster_still_drains)
        perform(drill, "nothing is left", aftermath.creates_are_settled)
        perform(drill, "nothing is left", aftermath.nothing_is_left)
        perform(drill, "a retired host stays out", outages.host_is_retired)
        perform(drill, "a revoked host stays out", access.host_is_revoked)
        perform(drill, "the vCPUs keep a record", lambda _: read_witnesses(lab, recorder))
        perform(drill, "no node ends by itself", lambda _: faults.expect_alive(*lab.nodes))
    finally:
        stop_watching.set()
        watcher.join()


def perform(drill: Drill, promise: str, script: Script) -> None:
    drill.promise = promise
    try:
        script(drill)
    except Exception:  # noqa: BLE001 - whatever stops a drill fails it, and the run goes on.
        drill.expect("the drill reaches its end", False, traceback.format_exc(limit=-3))


def learn_cluster(drill: Drill) -> None:
    with drill.faults.during("kill", *drill.lab.names("host")):
        pass  # They come back with a step socket.
    drill.wait_until_healed()
    guest = drill.create("host-0")
    words = command_line(drill.must("look", guest)["pid"])
    drill.expect("pid is the guest's process", guest in words, words)
    drill.lab.cluster = words[2]
    drill.must("delete", guest)


def weather(drill: Drill, stage: Stage, seconds: float) -> None:
    storm.populate(stage)
    for role in ("host", "controller", "ledger"):
        if names := drill.lab.names(role):
            drill.faults.keep_disks(*names)
    stage.until = time.monotonic() + seconds
    drill.client.forget_connections()  # Two processes cannot share one.
    restarted = FORK.SimpleQueue()

    def deal() -> None:
        try:
            nemesis.deal_faults(drill, stage)
        finally:
            restarted.put(drill.lab.pids())

    dealer = fork(deal)
    try:
        errors = storm.play(stage)
        dealer.join()
    finally:
        dealer.kill()
    if not restarted.empty():
        drill.lab.adopt(restarted.get())
    for error in errors:
        drill.expect("every client finishes", False, "".join(traceback.format_exception(error)))
    drill.expect("every fault was dealt and healed", dealer.exitcode == 0)


def fork(work: Callable[[], None]) -> BaseProcess:
    def child() -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends it.
        work()

    process = FORK.Process(target=child)
    process.start()
    return process
