import { get } from "./api.js";
import { citation } from "./citation.js";
import { decisionBadge } from "./decisions.js";
import { badge, el, note, plural, points } from "./dom.js";
import { countedPager, range, tabs } from "./paging.js";
import { empty, later } from "./states.js";

const LISTS = [
  ["largest", "Largest entities", "A very large entity may hold records that only look alike.", largest],
  ["matches", "Weakest matches", "These pairs only just match. Look for records that should be kept apart.", nearest],
  ["misses", "Near misses", "These pairs only just fail to match. Look for duplicates that should be kept together.", nearest],
];

/** The cases in which the latest publication is most likely wrong. */
export function reviewView(dataset, query, latest) {
  const [chosen, , advice, list] = LISTS.find(([name]) => name === query.get("list")) ?? LISTS[0];
  return [
    tabs("Lists", "pills", LISTS.map(([name, label]) => [label, dataset.address("review", { list: name }), name === chosen])),
    note(advice),
    later(() => list(dataset, query, latest)),
  ];
}

async function largest(dataset, query) {
  const { total, entities } = await dataset.get("published/largest", range(query));
  if (total === 0) return empty("No entity has more than one record");
  const records = await dataset.records(entities.map((entity) => entity.first));
  const item = ({ entity_id: id, size, first }) => el("li", { class: "pair" },
    el("p", { class: "facts" }, el("b", {}, plural(size, "record")), `Entity ${id}`,
      el("a", { href: dataset.address("entity", { id }), class: "button", "aria-label": `Open entity ${id}` }, "Open")),
    records.has(first) && citation(dataset, records.get(first)));
  return [el("ul", { class: "rows" }, entities.map(item)), countedPager(query, total)];
}

/** A job's pairs never change, and the nearest take seconds to find. */
const nearestSeen = new Map();

async function nearest(dataset, query, { job }) {
  const below = query.get("list") === "misses";
  const key = `${job} ${below}`;
  const found = nearestSeen.get(key) ?? await get(`jobs/${job}/pairs/nearest`, { below }).catch((error) => {
    if (error.status !== 404) throw error;
  });
  if (!found) return empty("The pairs are gone", `They were dropped with ${job}. The next published job brings new ones.`);
  nearestSeen.set(key, found);
  if (found.pairs.length === 0) return empty(below ? "No pair was found below the threshold" : "No match was found");
  const { offset, limit } = range(query);
  const pairs = found.pairs.slice(offset, offset + limit);
  const [records, ...decided] = await Promise.all([dataset.records(pairs.flatMap((pair) => [pair.id_l, pair.id_r])),
    ...pairs.map(({ id_l, id_r }) => dataset.get("overrides/latest", { id_l, id_r }))]);

  function item({ id_l: a, id_r: b, score }, i) {
    const both = [records.get(a), records.get(b)];
    return both.every(Boolean) && el("li", { class: "pair" },
      el("p", { class: "facts" }, el("b", {}, `Score ${points(score)}`),
        badge(both[0].entity_id === both[1].entity_id ? "merged" : "separate"), decided[i].decisions.map(decisionBadge),
        el("a", { href: dataset.address("compare", { a, b }), class: "button", "aria-label": `Compare ${a} and ${b}` }, "Compare")),
      el("div", { class: "halves" }, both.map((record) => citation(dataset, record))));
  }

  return [el("ul", { class: "rows" }, pairs.map(item)), countedPager(query, found.pairs.length),
    note(`A match needs a score of ${points(found.threshold)}. These are the nearest ${found.complete ? "of all pairs" : "in a sample of the pairs"}.`)];
}
