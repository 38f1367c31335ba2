import { count, duration, short, sum, svg } from "./dom.js";

/** On a narrow screen a chart is drawn narrower, so that its labels keep their size. */
const WIDTH = Math.min(580, innerWidth - 50);
const HEIGHT = 170;
const LEFT = 54;
const RIGHT = WIDTH - 44;
const TOP = 8;
const BOTTOM = HEIGHT - 20;
const LIMIT = 1.25;

const chart = (label, height, ...parts) =>
  svg("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": label }, parts);
const text = (x, y, anchor, content) => svg("text", { x, y, "text-anchor": anchor }, content);
const rule = (y, kind) => svg("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y, class: kind });
const box = (x, y, width, height, kind, title) =>
  svg("rect", { x, y, width, height, class: kind }, svg("title", {}, title));

/** One bar a worker, tallest first, so that a thousand of them still read as one shape. */
export function workerChart(label, workers, field, format, warns) {
  const sorted = workers.toSorted((a, b) => b[field] - a[field]);
  const mean = sum(sorted.map((worker) => worker[field])) / sorted.length;
  const most = Math.max(sorted[0][field], 1.35 * mean);
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / most;
  const step = (RIGHT - LEFT) / sorted.length;
  const gap = step > 5 ? step / 5 : -0.3;
  const bars = sorted.map((worker, i) =>
    box(LEFT + i * step + gap / 2, y(worker[field]), step - gap, BOTTOM - y(worker[field]),
      warns && worker[field] > LIMIT * mean ? "over" : "", `${worker.name}: ${format(worker[field])}`));
  const names = sorted.every((worker) => worker.name.length * 7 < step)
    ? sorted.map((worker, i) => text(LEFT + (i + 0.5) * step, HEIGHT - 5, "middle", worker.name))
    : text(WIDTH / 2, HEIGHT - 5, "middle", `${count(sorted.length)} workers, busiest first`);
  const marks = [[mean, "mean", "mean"], [LIMIT * mean, "limit", `${LIMIT}×`]].map(([value, kind, name]) => [
    rule(y(value), kind),
    text(LEFT - 5, y(value) + 4, "end", format(value)),
    text(RIGHT + 5, y(value) + 4, "start", name),
  ]);
  return chart(label, HEIGHT, bars, names, marks);
}

/** Pairs by score, on a logarithmic scale, since matches are few among the pairs. */
export function scoreChart(scores, threshold) {
  const low = scores[0].score;
  const span = scores.at(-1).score - low || 1;
  const magnitude = 10 ** Math.floor(Math.log10(span / 60));
  const width = magnitude * [1, 2, 5, 10].find((factor) => span / (magnitude * factor) <= 60);
  const first = Math.floor(low / width);
  const bins = Array(Math.floor(scores.at(-1).score / width) - first + 1).fill(0);
  for (const { score, pairs } of scores) bins[Math.floor(score / width) - first] += pairs;
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(...bins))));
  const y = (pairs) => BOTTOM - ((BOTTOM - TOP) * (Math.log10(pairs) + 0.3)) / (decades + 0.3);
  const step = (RIGHT - LEFT) / bins.length;
  const edge = (bin) => Number(((first + bin) * width).toPrecision(10));
  const grid = [];
  for (let decade = 0; decade <= decades; decade += Math.ceil(decades / 5)) {
    grid.push(rule(y(10 ** decade), ""), text(LEFT - 5, y(10 ** decade) + 4, "end", short(10 ** decade)));
  }
  const every = step >= 40 ? 1 : step >= 8 ? 5 : 10;
  const bars = bins.map((pairs, bin) => [
    pairs > 0 && box(LEFT + bin * step, y(pairs), step * 0.85, BOTTOM - y(pairs), "",
      `${count(pairs)} pairs from ${edge(bin)} to below ${edge(bin + 1)}`),
    (first + bin) % every === 0 && text(LEFT + bin * step, HEIGHT - 5, "middle", String(edge(bin))),
  ]);
  const x = LEFT + (threshold / width - first) * step;
  const mark = x >= LEFT && x <= RIGHT && [
    svg("line", { x1: x, x2: x, y1: TOP, y2: BOTTOM, class: "mean" }),
    text(x + 4, TOP + 11, "start", "threshold"),
  ];
  return chart("Pairs by score", HEIGHT, grid, bars, mark);
}

/** The phases and their stages over time, with a mark for each retry. */
export function timelineChart(report) {
  const total = Math.max(report.seconds.total, 0.001);
  const second = (event) => Math.min(total, Math.max(0, (event.time - report.submitted_at) / 1000));
  const left = 110;
  const x = (time) => left + ((WIDTH - 60 - left) * time) / total;
  const spans = new Map();
  let phase = null;
  for (const event of report.timeline) {
    const kind = event.type === "phase" ? "phase" : "stage";
    const key = `${kind} ${event.text}`;
    if (event.type === "retry") continue;
    if (!spans.has(key)) spans.set(key, { name: event.text, kind, from: second(event), to: total });
    if (event.type === "stage_ended") spans.get(key).to = second(event);
    if (event.type === "phase") {
      if (phase) phase.to = second(event);
      phase = spans.get(key);
      phase.to = total;
    }
  }
  const rows = [...spans.values()].map(({ name, kind, from, to }, row) => [
    text(kind === "phase" ? 0 : 14, 16 * row + 11, "start", name),
    box(x(from), 16 * row + 2, Math.max(1, x(to) - x(from)), 11, kind, name),
    text(x(to) + 5, 16 * row + 11, "start", duration(to - from)),
  ]);
  const retries = report.timeline.filter((event) => event.type === "retry");
  const marks = retries.map((event) => box(x(second(event)), 16 * rows.length + 2, 2, 11, "retry", event.text));
  const label = text(0, 16 * rows.length + 11, "start", retries.length ? "retries" : "no retries");
  return chart("Timeline", 16 * rows.length + 18, rows, label, marks);
}
