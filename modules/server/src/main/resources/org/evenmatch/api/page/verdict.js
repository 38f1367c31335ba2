import { entityLink, titleOf } from "./citation.js";
import { el, link, note, points, quoted } from "./dom.js";
import { findings, reasonList } from "./reasons.js";
import { side } from "./sheet.js";

const NAMED = 3;

const listed = (found) => new Intl.ListFormat("en-GB").format(found.slice(0, NAMED).map((each) => each.text));

/** What the pair's own score says, and why the entities disagree with that, if they do. */
function account({ compared, score, threshold }, together, pro, contra) {
  const enough = score >= threshold;
  if (enough && compared) {
    const why = pro.length ? `They match: ${listed(pro)}.` : "They match.";
    return together ? why : `${why} But a decision or a rule forbids joining their entities.`;
  }
  const why = enough ? "They score enough to match, but the job did not compare them, as they share none of its match keys that count between their sources."
    : contra.length ? `They do not match: ${listed(contra)}.` : "They do not match, as they have too little in common.";
  return together ? `${why} They are joined through other records, or by a decision.` : why;
}

/** Whether two records are published as one thing, and the main reasons. */
export function verdict(dataset, records, judged) {
  const entities = [...new Set(records.map((record) => record.entity_id))];
  const together = entities.length === 1;
  const found = findings(judged.reasons, records);
  const pro = found.filter((each) => each.weight > 0);
  const contra = found.filter((each) => each.weight < 0);
  const lists = [reasonList("For a match", "pro", pro), reasonList("Against a match", "contra", contra)];
  return el("section", { class: `verdict ${together ? "together" : "apart"}` },
    el("h2", { class: "title" }, together ? "Merged into one entity" : "In separate entities"),
    note(account(judged, together, pro, contra), "account"),
    el("div", { class: "halves parties" }, records.map((record, i) =>
      note([side(i), link(dataset.address("record", { id: record.id }), quoted(record.id)), " ", quoted(titleOf(record))], ""))),
    el("div", { class: "halves" }, judged.score >= judged.threshold ? lists : lists.reverse()),
    el("p", { class: "facts" },
      el("span", {}, `Every pair starts at ${points(judged.prior)}. This pair scores `, el("b", {}, points(judged.score)),
        `, and a match needs ${points(judged.threshold)}.`),
      entities.map((id) => entityLink(dataset, id))));
}
