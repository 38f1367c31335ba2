import { count, el, moment, note, quoted, table } from "./dom.js";
import { empty } from "./states.js";

const ROWS = 50;
const FIELDS_NAMED = 4;

const missing = ({ survey }) => Object.entries(survey?.missing ?? {}).toSorted(([, a], [, b]) => b - a);

/** Each order's label, and what is greatest in its first rows. */
const ORDERS = [
  ["Oldest load first", (source) => -new Date(source.last_load ?? 0)],
  ["Most rejects first", (source) => source.rejected],
  ["Most held records first", (source) => source.held],
  ["Most duplicates first", (source) => source.survey?.duplicates ?? 0],
  ["Most missing fields first", (source) => missing(source)[0]?.[1] ?? 0],
];

function row(source) {
  const known = (number) => (number == null ? "" : count(number));
  const flagged = (number) => el("span", { class: number > 0 && "warn" }, count(number));
  const lacking = missing(source);
  return [quoted(source.name), known(source.live), source.last_load ? moment(source.last_load) : "",
    flagged(source.rejected), flagged(source.held), known(source.survey?.duplicates),
    lacking.slice(0, FIELDS_NAMED).map(([field, records]) => `${field} (${count(records)})`).join(", ") + (lacking.length > FIELDS_NAMED ? ", …" : "")];
}

/** The health of each source. There may be thousands, so the worst come first. */
export async function sourcesView(dataset) {
  const { sources, surveyed } = await dataset.get("sources");
  if (sources.length === 0) return empty("The records have no sources");
  const list = el("div", {});
  const filter = el("input", { type: "search", placeholder: "Filter by name", "aria-label": "Filter sources", input: show });
  const order = el("select", { "aria-label": "Order", change: show }, ORDERS.map(([label]) => el("option", {}, label)));

  function show() {
    const [, size] = ORDERS[order.selectedIndex];
    const found = sources.filter(({ name }) => name.toLowerCase().includes(filter.value.toLowerCase())).sort((a, b) => size(b) - size(a));
    list.replaceChildren(el("div", {},
      table(["Source", ">Live records", "Last load", ">Rejected", ">Held", ">Own duplicates", "Missing fields"], found.slice(0, ROWS).map(row)),
      found.length > ROWS && note(`${ROWS} of ${count(found.length)} sources.`)));
  }

  show();
  return el("section", {}, el("div", { class: "search" }, filter, order), list,
    note(surveyed ? `Duplicates and missing fields are those of publication ${surveyed.publication}, of ${moment(surveyed.time)}. ` : ""),
    note(["To count them in the latest publication, run ", el("code", {}, `evenmatch sources ${dataset.name} --survey`), "."]));
}
