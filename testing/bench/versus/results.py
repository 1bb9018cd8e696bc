"""Every run's figures, and the tables that sum them up."""

import statistics
from collections.abc import Iterable
from dataclasses import dataclass, field

from .cases import Figures

STILLPOINT = "Stillpoint"

Row = dict[str, list[float]]

TITLES = {
    "host": "15 guests of 256 MiB at 10 Gb/s",
    "hot": "One guest that writes at twice the link's rate",
    "unlimited": "An idle 3 GiB guest with no limit on the link",
    "vms": "15 Linux VMs of 256 MiB at 10 Gb/s",
    "vms-slow": "The same at 2 Gb/s, with data that compresses 2:1",
    "vm-hot": "One Linux VM that writes flat out, at 2 Gb/s",
    "vm-large": "An idle Linux VM of 16 GiB with no limit on the link",
    "vm-large-busy": "The same at 25 Gb/s, writing 100 MiB/s",
    "vm-huge": "A Linux VM of 32 GiB that writes all over it, with no limit on the link",
    "tenants": "PostgreSQL, Redis, a JVM and nginx in 2 GiB each, at 10 Gb/s",
    "tenants-slow": "The same at 2 Gb/s",
    "busy-tenant": "What a busy VM's client waits, at 1 Gb/s",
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
    "aborted": "Aborts",
    "median_blackout_ms": "Median blackout, ms",
    "blackout_ms": "Worst blackout, ms",
    "stall_ms": "Longest stall, ms",
    "work_lost_s": "Work lost, s",
    "cpu_s_per_gib": "CPU s a GiB",
    "cpu_s": "CPU, s",
    "sent_mib": "MiB sent",
    "longest_wait_ms": "Longest wait, ms",
    "cores": "Cores",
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
# Each is shown as a share of QEMU's, under this name.
SHARED = {
    "seconds": "time",
    "cpu_s": "CPU",
    "cpu_s_per_gib": "CPU",
    "sent_mib": "bytes",
}
LISTED = {
    "seconds": "s",
    "median_blackout_ms": "median blackout",
    "blackout_ms": "worst blackout",
    "longest_wait_ms": "wait",
}


def three_digits(value: float) -> str:
    return f"{value:.3g}" if abs(value) < 999 else f"{value:.0f}"


def summary(values: list[float]) -> str:
    low, middle, high = map(
        three_digits, (min(values), statistics.median(values), max(values))
    )
    return middle if low == high else f"{middle} ({low} to {high})"


def listing(values: Iterable[float]) -> str:
    return " ".join(map(three_digits, values))


def fastest_qemu(rows: dict[str, Row]) -> str | None:
    """Of those that moved the most guests, by the median."""

    def rank(name: str) -> tuple[float, float]:
        row = rows[name]
        return -min(row.get("moved", [0])), statistics.median(row["seconds"])

    timed = [
        name for name in rows if name.startswith("QEMU") and "seconds" in rows[name]
    ]
    return min(timed, key=rank, default=None)


def describe(row: Row, peer: Row) -> str:
    parts = []
    for figure, name in SHARED.items():
        if figure in row and figure in peer:
            pairs = zip(row[figure], peer[figure], strict=False)
            parts += [name + "".join(f" {ours / theirs:.2f}" for ours, theirs in pairs)]
    has_one_guest = row.get("median_blackout_ms") == row.get("blackout_ms")
    for figure, name in LISTED.items():
        if figure in row and not (has_one_guest and figure == "median_blackout_ms"):
            parts += [f"{name} {listing(row[figure])}"]
    if any(row.get("aborted", [])):
        parts += [f"ABORTED {listing(row['aborted'])}"]
    return "; ".join(parts)


@dataclass
class Results:
    # Case, then contender, then figure, then its value in each run.
    runs: dict[str, dict[str, Row]] = field(default_factory=dict)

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
                [who, *(summary(row[it]) if it in row else "" for it in columns)]
                for who, row in rows.items()
            ]
            lines += [
                f"### {TITLES[case]}",
                "",
                *(f"| {' | '.join(row)} |" for row in table),
                "",
            ]
        return "\n".join(lines)

    def shares(self) -> str:
        """Every run, as a share of the run of the fastest QEMU in the same turn."""
        lines = []
        for case, rows in self.runs.items():
            peer, cores = fastest_qemu(rows), rows[STILLPOINT].get("cores", [])[:1]
            lines += [f"{case}, on {listing(cores) or '?'} cores:"]
            for name, row in rows.items():
                if name == peer:
                    lines += [f"  {name}: {describe(row, {})}"]
                elif name.startswith(STILLPOINT):
                    lines += [f"  {name}: {describe(row, rows[peer] if peer else {})}"]
        return "\n".join(["Shares of QEMU's, seconds, and ms, run by run", *lines])
