"""The drill for fetching a snapshot's file through a controller."""

import http.client
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from audit.drills.drill import Drill

READERS = 4


def are_whole_or_fail(drill: Drill) -> None:
    # More than the buffers on the way hold, so a fetch that is not read stays unfinished.
    guest = drill.create("host-0", "48MiB", fill=1, content="random")
    taken = drill.must("snapshot", guest)
    drill.must("delete", guest)
    file = Path(taken["path"]).read_bytes()

    def begin() -> http.client.HTTPResponse:
        response = drill.client.open_file(drill.controller, taken["id"])
        drill.expect("a fetch is served", response.status == 200, response.status)
        return response

    cut = begin()
    with drill.faults.during("kill", "host-0"):
        drill.expect("one whose host dies is whole, or fails", finish(cut) in (file, None))
    drill.wait_until_healed()
    begun = [begin() for _ in range(READERS)]
    drill.must("delete_snapshot", taken["id"])
    with ThreadPoolExecutor(READERS) as pool:
        same = [fetched == file for fetched in pool.map(finish, begun)]
    drill.expect("several at once are whole, and outlast the file's deletion", all(same), same)


def finish(response: http.client.HTTPResponse) -> bytes | None:
    """None if the reader can tell that the file broke off."""
    with closing(response):
        try:
            return response.read()
        except (OSError, http.client.HTTPException):
            return None
