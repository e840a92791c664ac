#!/usr/bin/env python3
"""Draws the plots in this folder from the rows beside them. Needs nothing but Python."""

import csv
from math import log
from pathlib import Path

HERE = Path(__file__).resolve().parent
COLOURS = ["#0969da", "#8c959f", "#cf222e", "#bf8700", "#8250df", "#1a7f37", "#24292f"]
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 680, 320, 50, 500, 40, 275


def rows(name):
    with open(HERE / name) as file:
        return list(csv.DictReader(file))


def text(x, y, words, anchor="middle", colour="#24292f"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def scale(ticks, start, end):
    """From the first tick to the last: logarithmic, unless the first is zero."""
    if ticks[0] == 0:
        return lambda value: start + (end - start) * value / ticks[-1]
    return lambda value: start + (end - start) * log(value / ticks[0]) / log(ticks[-1] / ticks[0])


def draw(name, title, x_name, x_ticks, y_ticks, series):
    x, y = scale(x_ticks, LEFT, RIGHT), scale(y_ticks, BOTTOM, TOP)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        text(LEFT, TOP - 18, title, "start"),
        text((LEFT + RIGHT) / 2, BOTTOM + 36, x_name),
        *(text(x(tick), BOTTOM + 18, f"{tick:,}") for tick in x_ticks),
    ]
    for tick in y_ticks:
        parts += [f'<path d="M{LEFT} {y(tick):.0f}H{RIGHT}" stroke="#d8dee4"/>', text(LEFT - 6, y(tick) + 4, tick, "end")]
    for nth, (colour, (label, points)) in enumerate(zip(COLOURS, series.items())):
        spots = [(round(x(across)), round(y(up))) for across, up in sorted(points)]
        line = " ".join(f"{across},{up}" for across, up in spots)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts += [f'<circle cx="{across}" cy="{up}" r="3" fill="{colour}"/>' for across, up in spots]
        parts.append(text(RIGHT + 20, TOP + 4 + 18 * nth, label, "start", colour))
    (HERE / name).write_text("\n".join([*parts, "</svg>\n"]))


def draw_rates():
    for figure in ("p50", "p99"):
        series = {}
        for row in rows("rates.csv") + rows("peers.csv"):
            series.setdefault(row["label"], []).append((int(row["rate"]), float(row[figure])))
        x_ticks, y_ticks = [20_000, 100_000, 500_000, 3_000_000], [1, 10, 100, 1000, 10000]
        draw(f"{figure}.svg", f"billing: {figure} of charges, ms", "events a second", x_ticks, y_ticks, series)


def draw_scaling():
    series = {}
    for row in rows("scaling.csv"):
        if row["sitting"] == "3":
            series.setdefault(f"{row['machines']} machines", []).append((int(row["rate"]), float(row["p50"])))
    x_ticks = [400_000, 1_000_000, 2_000_000, 3_000_000]
    series["target"] = [(x_ticks[0], 20), (x_ticks[-1], 20)]
    draw("scaling.svg", "billing on machines of 2 cores: p50 of charges, ms", "events a second", x_ticks, [0, 10, 20, 30], series)


def draw_failure():
    seconds = rows("failure.csv")
    series = {it: [(int(row["second"]), float(row[it])) for row in seconds] for it in ("p50", "p99", "longest")}
    title = "2,000,000 events/s, with a rack's workers and a log node killed at 40 s: charges, ms"
    draw("failure.svg", title, "seconds", range(0, 80, 10), [10, 20, 50, 150, 500, 1000], series)


if __name__ == "__main__":
    draw_rates()
    draw_scaling()
    draw_failure()
