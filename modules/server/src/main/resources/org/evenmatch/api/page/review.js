import { citation } from "./citation.js";
import { el, note, plural, quoted } from "./dom.js";
import { countedPager, range, tabs } from "./paging.js";
import { queueView } from "./queue.js";
import { empty, later } from "./states.js";

const LISTS = [
  ["largest", "Largest entities", "A very large entity may hold records that only look alike.",
    (dataset, query) => later(() => largest(dataset, query))],
  ["matches", "Weakest matches", "These records only just match. Keep them apart if they describe different things.",
    (dataset) => queueView(dataset, false)],
  ["misses", "Near misses", "These entities only just fail to match. Keep them together if they describe the same thing.",
    (dataset) => queueView(dataset, true)],
];

/** The cases in which the latest publication is most likely wrong. */
export function reviewView(dataset, query) {
  const [chosen, , advice, list] = LISTS.find(([name]) => name === query.get("list")) ?? LISTS[0];
  return [
    tabs("Lists", "pills", LISTS.map(([name, label]) => [label, dataset.address("review", { list: name }), name === chosen])),
    note(advice),
    list(dataset, query),
  ];
}

async function largest(dataset, query) {
  const { total, entities } = await dataset.get("published/largest", range(query));
  if (total === 0) return empty("No entity has more than one record");
  const records = await dataset.records(entities.map((entity) => entity.first));
  const item = ({ entity_id: id, size, first }) => el("li", { class: "pair" },
    el("p", { class: "facts" }, el("b", {}, plural(size, "record")), el("span", {}, "Entity ", quoted(id)),
      el("a", { href: dataset.address("entity", { id }), class: "button", "aria-label": `Open entity ${id}` }, "Open")),
    records.has(first) && citation(dataset, records.get(first)));
  return [el("ul", { class: "rows" }, entities.map(item)), countedPager(query, total)];
}
