#!/usr/bin/env python3
"""Draws the charts of docs/benchmarks.md as SVG, from the reports in docs/reports."""
import gzip
import json
import math
from pathlib import Path

from summary import stages

DOCS = Path(__file__).resolve().parent.parent / "docs"
LEFT, TOP, WIDTH, HEIGHT = 70, 36, 540, 180
BLUE, ORANGE = "#2b6cb0", "#c05621"


def report(name):
    return json.loads(gzip.decompress((DOCS / "reports" / f"{name}.json.gz").read_bytes()))


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def box(x, y, width, height, colour=BLUE):
    return f'<rect x="{x:.1f}" y="{y:.1f}" width="{width:.1f}" height="{height:.1f}" fill="{colour}"/>'


def height_of(share):
    return TOP + HEIGHT * (1 - share)


def levels(values, top):
    return [box(LEFT, height_of(value / top), WIDTH, 1, "#bbb") + text(LEFT - 6, height_of(value / top) + 4, value, "end")
            for value in values]


def save(name, title, shapes):
    size = f'width="{LEFT + WIDTH + 40}" height="{TOP + HEIGHT + 30}"'
    (DOCS / "images" / f"{name}.svg").write_text("\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">',
        f'<rect {size} fill="white"/>', text(LEFT, 18, title, "start"), *shapes, "</svg>\n"]))


def scaling():
    names = [path.name.removesuffix(".json.gz") for path in sorted((DOCS / "reports").glob("even-*.json.gz"))]
    points = [(int(name.split("-")[1]), report(name)["seconds"]["total"], BLUE) for name in names]
    other = json.loads((DOCS / "reports" / "even-894527a.json").read_text())["seconds"]
    points += [(int(machines), seconds, ORANGE) for machines, runs in other.items() for seconds in runs]

    def x(machines):
        return LEFT + WIDTH * (math.log2(machines) - 3.5) / 7

    shapes = levels([0, 20, 40, 60], 60)
    shapes += [box(x(machines) - 4, height_of(seconds / 60) - 4, 8, 8, colour) for machines, seconds, colour in points]
    shapes += [text(x(machines), TOP + HEIGHT + 18, f"{machines:,} machines") for machines in sorted({p[0] for p in points})]
    save("scaling", "Seconds with 900,000 records a machine: commit 66c9d89 in blue, 894527a in orange", shapes)


def balance(night):
    counts = sorted(worker["comparisons"] for worker in night["workers"])
    mean, step = sum(counts) / len(counts), WIDTH / len(counts)
    bars = [box(LEFT + i * step, height_of(count / mean / 1.3), step, HEIGHT * count / mean / 1.3)
            for i, count in enumerate(counts)]
    save("balance", f"Comparisons of each of {len(counts)} workers over the mean, sorted", bars + levels([0, 0.5, 1, 1.25], 1.3))


def timeline(night):
    scale, rows = WIDTH / night["seconds"]["total"], stages(night)
    shapes = [text(LEFT + second * scale, TOP + HEIGHT + 18, f"{second} s") for second in range(0, int(WIDTH / scale), 10)]
    for row, (name, start, end) in enumerate(rows):
        y = TOP + row * HEIGHT / len(rows)
        shapes += [box(LEFT + start * scale, y, (end - start) * scale, 20), text(LEFT - 6, y + 14, name, "end")]
    save("timeline", "Stages of the whole night on 500 machines, from submission to commit", shapes)


if __name__ == "__main__":
    scaling()
    balance(report("night-500-first"))
    timeline(report("night-500-first"))
