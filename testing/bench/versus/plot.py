"""Draws the main figures as an SVG file of bar charts."""

import statistics
from html import escape

from .results import HEADINGS, STILLPOINT, TITLES, Results, three_digits

PANELS = [
    ("host", "over_floor"),
    ("host", "blackout_ms"),
    ("hot", "seconds"),
    ("hot", "stall_ms"),
    ("unlimited", "gbit_s"),
    ("unlimited", "cpu_s_per_gib"),
    *(
        (case, figure)
        for case in ("vms", "vms-slow", "vm-hot")
        for figure in ("seconds", "blackout_ms")
    ),
    ("pause", "p50_ms"),
    ("pause", "p99_ms"),
]
LABEL_WIDTH, BAR_WIDTH, PANEL_WIDTH, ROW_HEIGHT, MARGIN = 250, 240, 300, 20, 12


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y + 14:.0f}" {style}>{escape(words)}</text>'


def panel(rows: dict[str, list[float]], heading: str, x: int, y: int) -> list[str]:
    """A bar is the median, and the line across it the range."""
    scale = BAR_WIDTH / (max(max(values) for values in rows.values()) or 1)
    shapes = [text(x, y, heading, 'fill="#555"')]
    for index, (who, values) in enumerate(rows.items(), 1):
        top, median = y + index * ROW_HEIGHT, statistics.median(values)
        low, high = x + min(values) * scale, x + max(values) * scale
        colour = "#1f77b4" if who.startswith(STILLPOINT) else "#bbb"
        shapes += [
            f'<rect x="{x}" y="{top + 2}" width="{median * scale:.1f}" height="15" fill="{colour}"/>',
            f'<path d="M{low:.1f} {top + 9.5}H{high:.1f}" stroke="#222"/>',
            text(high + 6, top, three_digits(median)),
        ]
    return shapes


def bars(results: Results) -> str:
    shapes, y = [], MARGIN
    for case, rows in results.runs.items():
        shapes.append(text(MARGIN, y, TITLES[case], 'font-weight="bold"'))
        y += ROW_HEIGHT
        shapes += [
            text(MARGIN, y + row * ROW_HEIGHT, who) for row, who in enumerate(rows, 1)
        ]
        for column, figure in enumerate(
            name for shown, name in PANELS if shown == case
        ):
            values = {who: row[figure] for who, row in rows.items()}
            shapes += panel(
                values, HEADINGS[figure], LABEL_WIDTH + column * PANEL_WIDTH, y
            )
        y += (len(rows) + 1) * ROW_HEIGHT + MARGIN
    size = f'width="{LABEL_WIDTH + 2 * PANEL_WIDTH}" height="{y}"'
    return "\n".join(
        [
            f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">',
            f'<rect {size} fill="white"/>',
            *shapes,
            "</svg>\n",
        ]
    )
