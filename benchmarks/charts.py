#!/usr/bin/env python3
"""Draws the charts of docs/benchmarks.md as SVG, from the reports in docs/reports."""
import gzip
import json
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
        shapes += [box(LEFT + start * scale, y, (end - start) * scale, 18), text(LEFT - 6, y + 14, name, "end")]
    save("timeline", "Stages of the whole night on 1,000 machines, from submission to commit", shapes)


if __name__ == "__main__":
    balance(report("night-1000-2"))
    timeline(report("night-1000-2"))
