"""Every run's figures, and the tables that sum them up."""

import statistics
from dataclasses import dataclass, field

from .cases import Figures

STILLPOINT = "Stillpoint"

TITLES = {
    "host": "15 guests of 256 MiB at 10 Gb/s",
    "hot": "One guest that writes at twice the link's rate",
    "unlimited": "An idle 3 GiB guest with no limit on the link",
    "vms": "15 Linux VMs of 256 MiB at 10 Gb/s",
    "vms-slow": "The same at 2 Gb/s, with data that compresses 2:1",
    "vm-hot": "One Linux VM that writes flat out, at 2 Gb/s",
    "vm-large": "An idle Linux VM of 16 GiB with no limit on the link",
    "vm-large-busy": "The same at 25 Gb/s, writing 100 MiB/s",
    "disk": "A light writer on a local disk that does not compress, at 1 Gb/s",
    "disk-files": "The same with a Debian system's files",
    "disk-hot": "A guest that writes its local disk flat out",
    "disk-hang": "Its destination hangs",
    "disk-retry": "A retry after an abort at 90%",
    "pause": "Pausing 64 busy vCPUs",
}
HEADINGS = {
    "seconds": "Time, s",
    "over_floor": "Over the floor",
    "gbit_s": "Gb/s",
    "moved": "Guests moved",
    "median_blackout_ms": "Median blackout, ms",
    "blackout_ms": "Worst blackout, ms",
    "stall_ms": "Longest stall, ms",
    "work_lost_s": "Work lost, s",
    "cpu_s_per_gib": "CPU s a GiB",
    "cpu_s": "CPU, s",
    "sent_mib": "MiB sent",
    "pause_ms": "A pause, ms",
    "write_share": "Share of its write rate after 1 s",
    "first_share": "Share of the disk sent at first",
    "retry_share": "In the retry",
    "wrong_blocks": "Wrong blocks",
    "pauses": "Pauses in 8 s",
    "p50_ms": "p50, ms",
    "p99_ms": "p99, ms",
    "max_ms": "Worst, ms",
}


def three_digits(value: float) -> str:
    return f"{value:.3g}" if abs(value) < 999 else f"{value:.0f}"


def summary(values: list[float]) -> str:
    low, middle, high = map(
        three_digits, (min(values), statistics.median(values), max(values))
    )
    return middle if low == high else f"{middle} ({low} to {high})"


@dataclass
class Results:
    # Case, then contender, then figure, then its value in each run.
    runs: dict[str, dict[str, dict[str, list[float]]]] = field(default_factory=dict)

    def add(self, case: str, contender: str, figures: Figures) -> None:
        row = self.runs.setdefault(case, {}).setdefault(contender, {})
        for name, value in figures.items():
            row.setdefault(name, []).append(round(value, 3))

    def tables(self) -> str:
        """Markdown. Each cell is the median, and the range."""
        lines = []
        for case, rows in self.runs.items():
            columns = [name for name in HEADINGS if name in rows[STILLPOINT]]
            table = [
                ["", *(HEADINGS[name] for name in columns)],
                ["---"] * (len(columns) + 1),
            ]
            table += [
                [who, *(summary(row[name]) for name in columns)]
                for who, row in rows.items()
            ]
            lines += [
                f"### {TITLES[case]}",
                "",
                *(f"| {' | '.join(row)} |" for row in table),
                "",
            ]
        return "\n".join(lines)
