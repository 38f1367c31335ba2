import { get } from "./api.js";
import { scoreChart, timelineChart, workerChart } from "./charts.js";
import { bytes, card, count, duration, el, figures, keyText, note, plural, short, sum, table, wide } from "./dom.js";
import { recordSearch } from "./scoring.js";

const BLOCKS = 10;
const RETRIES = 5;
const PACE_SECONDS = 20;

/** One job: where it stands, how evenly it is spread and what it found. */
export function jobView(job, query) {
  const path = `jobs/${encodeURIComponent(job)}`;
  const cards = el("div", { class: "cards" });
  let recent = [];

  /** By the pace of the last seconds, which a slow start or an outage before them does not touch. */
  function secondsLeft(status) {
    const goesOn = (earlier) => earlier.phase === status.phase && earlier.progress <= status.progress && earlier.seconds >= status.seconds - PACE_SECONDS;
    recent = status.waiting_for ? [] : [...recent.filter(goesOn), status];
    const [first = status] = recent;
    const gained = status.progress - first.progress;
    return status.phase === "match" && gained > 0 ? ((1 - status.progress) * (status.seconds - first.seconds)) / gained : status.seconds_left;
  }

  async function refresh() {
    const status = await get(path);
    const report = await get(`${path}/report`);
    cards.replaceChildren(
      summary({ ...status, seconds_left: secondsLeft(status) }, report),
      balance("Comparisons by worker", used(report), "comparisons", short),
      balance("Busy time by worker", used(report), "busy_seconds", duration),
      timeline(report),
      card("Pairs by score", report.scores.length ? scoreChart(report.scores, report.threshold) : note("No pairs are committed.")));
    if (status.state === "committed") {
      cards.firstChild.after(recordSearch(job, query));
      cards.append(blocks(await get(`${path}/plan`), report));
    }
    // A report costs the leader more the more workers it lists.
    return ["queued", "running"].includes(status.state) ? 2000 + 3 * report.workers.length : null;
  }

  return { title: job, parts: [cards], refresh };
}

function summary(status, report) {
  const running = status.state === "running";
  const committed = status.state === "committed";
  const finish = status.seconds_left == null ? "not known yet"
    : `${new Date(Date.now() + 1000 * status.seconds_left).toLocaleTimeString()}, in ${duration(status.seconds_left)}`;
  return wide(card(`${status.job} on ${status.dataset}`,
    figures(
      ["State", status.state, status.state],
      running && ["Phase", status.phase || "starting"],
      ["Time", duration(status.seconds)],
      running && ["Expected finish", finish],
      running && status.comparisons > 0 && ["Pairs scored", `${short(status.comparisons_done)} of ${short(status.comparisons)}`],
      committed && ["Records", count(report.records)],
      committed && ["Pairs", count(report.pairs)],
      Boolean(report.parent) && [`Changed since ${report.parent}`, count(report.changed_records)],
      committed && ["Result", bytes(report.result_bytes)],
      ["Workers", count(report.workers_used ?? report.workers.length)]),
    running && el("label", {}, phases(status, report), el("progress", { value: status.progress })),
    status.waiting_for && note(`Waiting for ${status.waiting_for}`, "warn"),
    status.error && note(status.error, "bad")));
}

/** The bar is that of one phase, so its label names those before. */
function phases({ phase, progress }, { timeline }) {
  const done = [...new Set(timeline.filter((event) => event.type === "phase" && event.text !== phase).map((event) => event.text))];
  return note(`${done.length ? `Finished: ${done.join(", ")}. ` : ""}Phase ${done.length + 1}, ${phase || "starting"}, is ${Math.floor(100 * progress)}% done.`);
}

/** A small job leaves most workers idle, and its balance is among the others. */
const used = (report) =>
  report.workers.toSorted((a, b) => b.comparisons - a.comparisons || b.busy_seconds - a.busy_seconds).slice(0, report.workers_used);

function balance(title, workers, field, format) {
  const total = sum(workers.map((worker) => worker[field]));
  if (total === 0) return card(title, note("Nothing to show."));
  const most = workers.reduce((a, b) => (b[field] > a[field] ? b : a));
  const ratio = (most[field] * workers.length) / total;
  const brief = workers.every((worker) => worker.busy_seconds < 1);
  return card(title, workerChart(title, workers, field, format, !brief),
    brief ? note("No worker has been busy for a second, so their balance does not matter.") :
      note(`The busiest, ${most.name}, has ${ratio.toFixed(2)} times the mean.`, ratio > 1.25 ? "warn" : "faint"));
}

function timeline(report) {
  const retries = report.timeline.filter((event) => event.type === "retry");
  const line = (event) => note(`${duration(Math.max(0, event.time - report.submitted_at) / 1000)}: ${event.text}`);
  return card("Timeline", timelineChart(report), retries.slice(-RETRIES).map(line),
    retries.length > RETRIES && note(`The last ${RETRIES} of ${count(retries.length)} retries.`));
}

function blocks(plan, report) {
  if (report.parent && plan.largest_blocks.length === 0) {
    return card("Largest blocks", note("This job looked only at blocks with changed records. A preview lists the largest of all blocks."));
  }
  const row = (block) => [keyText(block.key), count(block.records), count(block.owned_pairs),
    count(block.sub_blocks), count(block.tiles), count(block.workers)];
  return wide(card("Largest blocks",
    table(["Key", ">Records", ">Owned pairs", ">Sub-blocks", ">Tasks", ">Workers"], plan.largest_blocks.slice(0, BLOCKS).map(row)),
    note(`${plural(plan.blocks, "block")} in all, ${count(plan.split_blocks)} of them split.`)));
}
