#!/usr/bin/env python3
"""Runs QEMU's migration and Stillpoint's in turn, on matching guests and the same link.

    testing/bench/versus_qemu.py --program target/release/stillpoint

README.md, beside this file, has the method and what it needs.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import cache, partial
from pathlib import Path

import busy_tenant
from versus import disks, races, stillpoint, system, vms
from versus.cases import MOVES, PAUSED, Figures
from versus.qemu import host, migrate, mirror, pause
from versus.qemu import races as qemu_races
from versus.qemu.migrate import Tuning
from versus.qemu.vm import require_version
from versus.results import STILLPOINT, Results
from versus.tenants import Tenants

# The tenants come last, since they keep their memory and their cores to the end.
CASES = ["pause", "busy-tenant", *MOVES]
# These need images, or much memory.
ONLY_BY_NAME = ["vm-huge", "tenants", "tenants-slow"]
FAULTS = {"disk-hang": disks.measure_hang, "disk-retry": disks.measure_retry}


def programs(options: argparse.Namespace) -> dict[str, Path]:
    both = {f"{STILLPOINT}, before": options.before, STILLPOINT: options.program}
    return {name: path.resolve() for name, path in both.items() if path}


def contenders(
    case: str, options: argparse.Namespace, tenants: Callable[[], Tenants]
) -> Iterator[tuple[str, Callable[[Path], Figures]]]:
    """Each is given an empty folder."""
    program = options.program.resolve()
    if case == "pause":
        yield "QEMU", partial(pause.measure, PAUSED)
        yield STILLPOINT, partial(stillpoint.measure_pauses, program, PAUSED)
        return
    move = MOVES[case].shrunk(options.shrink)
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
    tunings = [*migrate.TUNINGS[case], *options.tuning]
    if case.startswith("tenants"):
        for tuning in tunings:
            yield (
                f"QEMU, {tuning.name}",
                partial(tenants().by_qemu, MOVES[case], tuning),
            )
        for name in programs(options):
            yield name, partial(tenants().by_stillpoint, name, MOVES[case])
        return
    theirs = host.measure if move.load.is_linux else migrate.measure
    ours = vms.measure_move if move.load.is_linux else stillpoint.measure_move
    for tuning in tunings:
        yield f"QEMU, {tuning.name}", partial(theirs, move, tuning)
    for name, path in programs(options).items():
        yield name, partial(ours, path, move)


def take_turns(
    case: str, options: argparse.Namespace, tenants: Callable[[], Tenants]
) -> Iterator[tuple[str, Figures]]:
    with system.shaped_loopback(MOVES[case].link_gbit if case in MOVES else None):
        for _ in range(options.runs):
            for name, measure in contenders(case, options, tenants):
                with tempfile.TemporaryDirectory(prefix="versus-") as folder:
                    yield name, measure(Path(folder))


def clients_waits(options: argparse.Namespace) -> Iterator[tuple[str, Figures]]:
    busy_tenant.make_bridge()
    for name, program in programs(options).items():
        for move in busy_tenant.moves(program, busy_tenant.MOVES):
            aborted = move["outcome"] != "committed"
            yield name, {"longest_wait_ms": move["longest_wait_ms"], "aborted": aborted}


def compare(options: argparse.Namespace) -> Results:
    results = Results()
    chosen = options.case or set(CASES) - set(ONLY_BY_NAME)
    with ExitStack() as stack:
        images = options.tenants.resolve()
        tenants = cache(lambda: Tenants(stack, images, programs(options)))
        for case in (case for case in CASES if case in chosen):
            is_waits = case == "busy-tenant"
            runs = (
                clients_waits(options)
                if is_waits
                else take_turns(case, options, tenants)
            )
            for name, figures in runs:
                rounded = {key: round(value, 2) for key, value in figures.items()}
                print(f"{case}: {name}: {rounded}", file=sys.stderr)
                results.add(
                    case, name, figures | {"cores": len(os.sched_getaffinity(0))}
                )
    return results


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "--program", type=Path, default=Path("target/release/stillpoint")
    )
    parser.add_argument("--before", type=Path, help="an earlier build, to move in turn")
    others = f"default: all but {', '.join(ONLY_BY_NAME)}"
    parser.add_argument("--case", choices=CASES, action="append", help=others)
    parser.add_argument(
        "--tenants",
        type=Path,
        default="target/tenants",
        metavar="DIR",
        help="their images",
    )
    parser.add_argument(
        "--tuning",
        type=Tuning.parse,
        action="append",
        default=[],
        metavar="JSON",
        help='more settings for QEMU to try, such as {"at_once":2,"channels":8}',
    )
    parser.add_argument(
        "--shrink",
        type=int,
        choices=range(1, 257),
        default=1,
        metavar="N",
        help="divide the test guests' memory, for a quick trial",
    )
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
        results = compare(options)
    print(results.tables(), results.shares(), sep="\n")
    if options.save:
        options.save.write_text(json.dumps(results.runs, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    main()
