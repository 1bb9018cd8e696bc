#!/usr/bin/env python3
"""Draws docs/performance.svg from the table of scenarios in docs/performance.md."""

import re
from pathlib import Path

DOCS = Path(__file__).resolve().parents[2] / "docs"
PANELS = {
    "ratio": "Drain time over the wire floor",
    "stall_ms.max": "Longest stall of any guest, ms",
}
ROW = re.compile(
    r"\| `(?P<scenario>[\w-]+)` \| `(?P<figure>[\w.]+)` \| (?P<target>[\d.]+) "
    r"\|[^|]*\| \**(?P<now>[\d.]+)[^|]*\| (?P<baseline>[\d.]+) \|"
)
COLOURS = {"baseline": "#b9c0c9", "now": "#1f6feb"}
PANEL_WIDTH, LABEL_WIDTH, BAR_WIDTH, ROW_HEIGHT, TOP = 430, 100, 270, 44, 40


def text(x: float, y: float, words: str, extra: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {extra}>{words}</text>'


def box(x: float, y: float, width: float, height: float, colour: str) -> str:
    return f'<rect x="{x:.0f}" y="{y:.0f}" width="{width:.0f}" height="{height}" fill="{colour}"/>'


def panel(left: int, title: str, rows: list[dict[str, str]]) -> list[str]:
    scale = BAR_WIDTH / max(
        float(row[key]) for row in rows for key in [*COLOURS, "target"]
    )
    shapes, bars = [text(left, 22, title, 'font-weight="bold"')], left + LABEL_WIDTH
    for index, row in enumerate(rows):
        top = TOP + index * ROW_HEIGHT
        shapes.append(text(left, top + 20, row["scenario"]))
        target = float(row["target"]) * scale
        for y, (key, colour) in zip((top, top + 16), COLOURS.items(), strict=True):
            width = float(row[key]) * scale
            shapes.append(box(bars, y, width, 14, colour))
            shapes.append(text(bars + max(width, target) + 6, y + 12, row[key]))
        shapes.append(box(bars + target - 1, top - 3, 2, 36, "black"))
    return shapes


def main() -> None:
    rows = [
        row.groupdict() for row in ROW.finditer((DOCS / "performance.md").read_text())
    ]
    panels = {
        title: [r for r in rows if r["figure"] == key] for key, title in PANELS.items()
    }
    width = PANEL_WIDTH * len(panels)
    height = TOP + ROW_HEIGHT * max(map(len, panels.values())) + 30
    shapes = [box(0, 0, width, height, "white")]
    for index, (title, chosen) in enumerate(panels.items()):
        shapes += panel(12 + index * PANEL_WIDTH, title, chosen)
    for index, (name, colour) in enumerate({**COLOURS, "target": "black"}.items()):
        left = 112 + index * 100
        shapes.append(box(left, height - 24, 2 if name == "target" else 12, 12, colour))
        shapes.append(text(left + 18, height - 14, name))
    frame = f'width="{width}" height="{height}" font-family="sans-serif" font-size="13"'
    svg = [f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *shapes, "</svg>", ""]
    (DOCS / "performance.svg").write_text("\n".join(svg))


if __name__ == "__main__":
    main()
