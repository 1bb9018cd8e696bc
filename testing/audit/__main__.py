"""Runs the audit, or judges an earlier run's record again."""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from audit import network
from audit.lab import LINK, LINKS_BIT_S, Lab, has_steps
from audit.record import Expectation, Recorder, load
from audit.report import report
from audit.run import run
from audit.vms import site
from audit.vms.run import run as run_vms


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--binary", type=Path, help="the stillpoint program to check")
    source.add_argument("--record", type=Path, help="an earlier run's record.jsonl")
    parser.add_argument("--upgrade-to", type=Path, help="a later program, for every second node")
    parser.add_argument("--seed", type=int, default=1, help="seeds the clients and the faults")
    parser.add_argument("--seconds", type=float, default=30, help="the length of the storm")
    parser.add_argument("--ledger", choices=("embedded", "etcd"), default="embedded")
    parser.add_argument("--link", choices=LINKS_BIT_S, default=LINK, help="the storm's links")
    parser.add_argument("--keep", action="store_true", help="keep a passing run's record and logs")
    parser.add_argument("--vms", action="store_true", help="storm Linux VMs instead; needs root")
    options = parser.parse_args()
    for file in (options.binary, options.upgrade_to, options.record):
        if file and not file.is_file():
            parser.error(f"{file} is not a file")
    if options.record:
        return 0 if report(load(options.record)) else 1

    for program in (options.binary, options.upgrade_to):
        if program and not has_steps(program.resolve()):
            parser.error(f"{program} must be built with --features failpoints")
    no_network = ""
    if options.vms:
        if options.upgrade_to or options.link != LINK:
            parser.error("--vms takes neither --upgrade-to nor --link")
        if lack := site.what_is_missing():
            parser.error(f"--vms needs {lack}")
        network.isolate_as_root()
    else:
        no_network = network.isolate()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="stillpoint-audit-"))
    print(
        f"seed {options.seed}, {options.ledger} ledger, {site.LINK if options.vms else options.link} links;",
        f"a failed run is kept in {folder}",
        flush=True,
    )
    recorder = Recorder(folder / "record.jsonl")
    lab = (site.Site if options.vms else Lab)(
        options.binary.resolve(), folder / "lab", options.ledger
    )
    try:
        lab.wait_until_ready()
        if options.upgrade_to:
            lab.upgrade_half(options.upgrade_to.resolve(), options.seed % 2)
        if isinstance(lab, site.Site):
            run_vms(lab, recorder, options.seed, options.seconds)
        else:
            run(lab, recorder, options.seed, options.seconds, options.link)
    finally:
        left = lab.end()
        shutil.rmtree(folder / "old-disks", ignore_errors=True)
    what = "SIGTERM ends every process"
    recorder.add(Expectation("the lab ends", what, not left, time.monotonic(), str(left)))
    if no_network:
        print(f"LEFT OUT: all dropped packets, which need user namespaces and nft: {no_network}")
    passed = report(load(folder / "record.jsonl"))
    if passed and not options.keep:
        shutil.rmtree(folder)
    return 0 if passed else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
