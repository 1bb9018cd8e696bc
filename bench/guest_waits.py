#!/usr/bin/env python3
"""Times the calls whose cost grows with a guest's memory, through a controller's API.

bench/guest_waits.py --program target/release/stillpoint
"""

import argparse
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from versus.lab import Api, lab_of_one_host
from versus.results import summary

SHAPES = [(2, "4MiB"), (2, "256MiB"), (64, "4GiB")]
RUNS = 5


def measure(api: Api, vcpus: int, memory: str) -> dict[str, list[float]]:
    times_ms = defaultdict(list)

    def timed(
        name: str, method: str, path: str, body: dict[str, object] | None = None
    ) -> Any:
        began = time.perf_counter()
        reply = api.call(method, path, body)
        times_ms[name].append((time.perf_counter() - began) * 1e3)
        return reply

    for _ in range(RUNS):
        timed(
            "create",
            "POST",
            "/v1/guests",
            {"name": "g", "vcpus": vcpus, "memory": memory},
        )
        timed("checksum", "GET", "/v1/guests/g/checksum")
        snapshot = timed("snapshot", "POST", "/v1/guests/g/snapshots", {})
        api.call("DELETE", f"/v1/snapshots/{snapshot['id']}")
        timed("delete", "DELETE", "/v1/guests/g")
    return times_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    program = parser.parse_args().program
    with (
        tempfile.TemporaryDirectory() as folder,
        lab_of_one_host(program, Path(folder)) as lab,
    ):
        print(f"ms: the median and range of {RUNS}")
        for vcpus, memory in SHAPES:
            times = measure(Api(lab["api"][0], lab), vcpus, memory)
            cells = (f"{name} {summary(values)}" for name, values in times.items())
            print(f"{vcpus} vCPUs, {memory}:", ", ".join(cells))


if __name__ == "__main__":
    main()
