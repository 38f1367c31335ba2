import { citation } from "./citation.js";
import { badge, count, el, link, moment, note, quoted } from "./dom.js";
import { countedPager, range } from "./paging.js";
import { empty } from "./states.js";

const KINDS = { together: ["Keep together", "up"], move: ["Moved together", "up"], apart: ["Keep apart", "warn"], split: ["Split", "warn"] };

export const decisionBadge = ({ decision }) => badge(...KINDS[decision]);

/** What was decided, why, by whom and when. */
export const decisionLine = (decision, ...extras) => el("p", { class: "facts" }, decisionBadge(decision),
  decision.reason && el("q", {}, quoted(decision.reason)),
  el("span", {}, decision.by && [quoted(decision.by), ", "], moment(decision.time)), extras);

/** Leads to the comparison of a decision's first two records. */
export const changeLink = (dataset, { ids_l: [a], ids_r: [b] }) => el("a", { href: dataset.address("compare", { a, b }), class: "button" }, "Change or forget");

/** The decisions that stand, newest first. */
export async function decisionsView(dataset, query) {
  const { total, decisions } = await dataset.get("overrides/latest", range(query));
  if (total === 0) {
    return empty("No decisions yet", "Compare two records to keep them together or apart. ",
      link(dataset.address("review"), "Review the doubtful cases"), ".");
  }
  const records = await dataset.records(decisions.flatMap((each) => [each.ids_l[0], each.ids_r[0]]));
  const party = ([id], size) => el("div", {},
    records.has(id) ? citation(dataset, records.get(id)) : note([el("code", {}, quoted(id)), " is not published."]),
    size > 1 && note(`and ${count(size - 1)} more`));

  function item(decision) {
    const change = records.has(decision.ids_l[0]) && records.has(decision.ids_r[0]) && changeLink(dataset, decision);
    return el("li", { class: "pair" }, decisionLine(decision, change),
      el("div", { class: "halves" }, party(decision.ids_l, decision.count_l), party(decision.ids_r, decision.count_r)));
  }

  return [note("A decision holds in every job that starts after it. The newest come first."),
    el("ul", { class: "rows" }, decisions.map(item)), countedPager(query, total)];
}
