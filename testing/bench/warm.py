#!/usr/bin/env python3
"""Touches so many GiB of memory once, so that a virtual machine's own host has backed it.

Until then a first touch can cost thirty times as much, and that is what a benchmark would measure.
"""

import argparse
import mmap
import os
from multiprocessing import Barrier, Process
from multiprocessing.synchronize import Barrier as BarrierType


def touch(size: int, all_touched: BarrierType) -> None:
    with mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, size, mmap.PAGESIZE):
            memory[offset] = 1
        # Memory that was freed early would be handed to another worker, and touched twice.
        all_touched.wait(timeout=600)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gib", type=int)
    size, count = parser.parse_args().gib << 30, os.cpu_count() or 1
    all_touched = Barrier(count)
    workers = [
        Process(target=touch, args=(size // count, all_touched)) for _ in range(count)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()


if __name__ == "__main__":
    main()
