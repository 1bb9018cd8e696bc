"""A drill for pauses that are refused as `overloaded`."""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from audit.drills.drill import Drill
from audit.record import Call

PAUSES = 400
# Longer than a pause may take, so that the first ones time out and the last ones are served.
FLOOD_S = 2.4
HOLDS = 16


def commands_back_up(drill: Drill) -> None:
    guest = drill.create("host-0")
    held = [drill.must("pause", guest, ttl="forever")["epoch"] for _ in range(HOLDS)]
    pauses, resumes = flood(drill, guest, held)
    refused = [pause for pause in pauses if pause.code == "overloaded"]
    drill.expect("the flood is refused", refused, {pause.code for pause in pauses})
    for resume in resumes:
        drill.expect("no resume is turned away", resume.code != "overloaded", resume)
        drill.expect("the resume is served", drill.repeat(resume, resume.via).ok, resume)
    drill.must("look", guest)  # For the rule that a refused pause leaves no hold.
    for pause in pauses:
        if pause.ok:
            drill.must("resume", guest, epoch=pause.reply["epoch"])
        elif not pause.status:
            drill.must("resume", guest, pause_request_id=pause.request_id)
    drill.is_running(guest)
    for via in ("host-0", *drill.lab.names("controller")):
        drill.must("resume", guest, via, epoch=drill.must("pause", guest, via, ttl="1s")["epoch"])
    for pause in refused[:1]:
        drill.expect("a refusal is not remembered", drill.repeat(pause, pause.via).ok, pause)
    drill.must("delete", guest)


def flood(drill: Drill, guest: str, held: list[int]) -> tuple[list[Call], list[Call]]:
    """Sends pauses at a steady rate, and resumes among them, while the guest is frozen."""
    vias = ("host-0", drill.controller)
    pauses: list[Future[Call]] = []
    resumes: list[Future[Call]] = []
    with (
        ThreadPoolExecutor(PAUSES + len(held)) as pool,
        drill.faults.during("freeze_guests", "host-0"),
    ):
        for index in range(PAUSES):
            via = vias[index % 2]
            pauses.append(pool.submit(drill.call, "pause", guest, via, ttl="forever"))
            if index % (PAUSES // len(held)) == 0:
                epoch = held[len(resumes)]
                resumes.append(pool.submit(drill.call, "resume", guest, via, epoch=epoch))
            time.sleep(FLOOD_S / PAUSES)
    return [sent.result() for sent in pauses], [sent.result() for sent in resumes]
