#!/usr/bin/env python3
"""Runs QEMU's migration and Stillpoint's in turn, on matching guests and the same link.

    testing/bench/versus_qemu.py --program target/release/stillpoint

README.md, beside this file, has the method and what it needs.
"""

import argparse
import json
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from versus import disks, races, stillpoint, system, vms
from versus.cases import MOVES, PAUSED, Figures
from versus.qemu import migrate, mirror, pause
from versus.qemu import races as qemu_races
from versus.qemu.vm import require_version
from versus.results import STILLPOINT, Results

CASES = [*MOVES, "pause"]
FAULTS = {"disk-hang": disks.measure_hang, "disk-retry": disks.measure_retry}


def contenders(
    case: str, program: Path, before: Path | None
) -> Iterator[tuple[str, Callable[[Path], Figures]]]:
    """Each is given an empty folder."""
    if case == "pause":
        yield "QEMU", partial(pause.measure, PAUSED)
        yield STILLPOINT, partial(stillpoint.measure_pauses, program, PAUSED)
        return
    move = MOVES[case]
    if case in FAULTS:
        yield STILLPOINT, partial(FAULTS[case], program, move)
        return
    if move.load.disk_mib:
        yield "QEMU, mirror", partial(mirror.measure, move, migrate.MIRROR)
        yield STILLPOINT, partial(disks.measure_move, program, move)
        if case == "disk":
            shared = partial(disks.measure_move, program, move, is_local=False)
            yield f"{STILLPOINT}, shared disk", shared
        return
    theirs = migrate.measure_linux if move.load.is_linux else migrate.measure
    ours = vms.measure_move if move.load.is_linux else stillpoint.measure_move
    for tuning in migrate.TUNINGS[case]:
        yield f"QEMU, {tuning.name}", partial(theirs, move, tuning)
    if before:
        yield f"{STILLPOINT}, before", partial(ours, before.resolve(), move)
    yield STILLPOINT, partial(ours, program, move)
    if case == "vms":
        forced = partial(vms.measure_move, program, move, per_host=6)
        yield f"{STILLPOINT}, 6 at once", forced


def compare(cases: list[str], runs: int, program: Path, before: Path | None) -> Results:
    results = Results()
    for case in cases:
        with system.shaped_loopback(MOVES[case].link_gbit if case in MOVES else None):
            for _ in range(runs):
                for name, measure in contenders(case, program, before):
                    with tempfile.TemporaryDirectory(prefix="versus-") as folder:
                        figures = measure(Path(folder))
                    print(f"{case}: {name}: {figures}", file=sys.stderr)
                    results.add(case, name, figures)
    return results


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--before", type=Path, help="an earlier build, to move in turn")
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.add_argument(
        "--runs", type=int, choices=range(1, 100), default=3, metavar="N"
    )
    parser.add_argument(
        "--save", type=Path, metavar="JSON", help="keep every run's figures"
    )
    parser.add_argument(
        "--load", type=Path, metavar="JSON", help="show saved figures instead"
    )
    parser.add_argument(
        "--races", action="store_true", help="give both conflicting commands"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.load:
        results = Results(json.loads(options.load.read_text()))
    else:
        require_version()
        system.enter_private_network()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        if options.races:
            outcomes = {
                "QEMU": qemu_races.count_outcomes(),
                STILLPOINT: races.count_outcomes(options.program.resolve()),
            }
            print(json.dumps(outcomes, indent=1))
            return
        results = compare(
            options.case or CASES,
            options.runs,
            options.program.resolve(),
            options.before,
        )
    print(results.tables())
    if options.save:
        options.save.write_text(json.dumps(results.runs, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main()
