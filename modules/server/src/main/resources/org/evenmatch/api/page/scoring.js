// For whoever writes the job file: one record's pairs in one job, with keys, levels and normalized values.

import { address, go } from "./address.js";
import { get } from "./api.js";
import { card, count, el, keyText, link, note, plural, table, wide } from "./dom.js";
import { later } from "./states.js";

export function recordSearch(job, query) {
  const record = query.get("record");
  const id = el("input", { type: "search", placeholder: "Record id", "aria-label": "Record id", required: true, value: record });

  function submit(event) {
    event.preventDefault();
    go(address(["job", job], { record: id.value }));
  }

  return wide(card("Find a record",
    el("form", { submit, class: "search" }, id, el("button", {}, "Find")),
    record && pairsOf(job, record, query.get("other"))));
}

function pairsOf(job, record, other) {
  const path = `jobs/${encodeURIComponent(job)}`;
  const named = (id) => link(address(["job", job], { record: id }), id);
  const row = (pair) => [named(pair.id), String(pair.score), link(address(["job", job], { record, other: pair.id }), "Explain")];
  return [
    el("h3", {}, "Entity"),
    later(async () => {
      const entity = await get(`${path}/entity`, { record });
      return [note(`${entity.id}, with ${plural(entity.size, "record")}:`, ""), el("div", { class: "members" }, entity.members.map(named))];
    }),
    later(async () => {
      const { pairs, best } = await get(`${path}/neighbours`, { record });
      if (best.length === 0) return note("It is in no pair.");
      const explanation = later(async () => explained(await get(`${path}/explanation`, { id_l: record, id_r: other ?? best[0].id })));
      return [el("div", { id: "explanation" }, explanation), el("h3", {}, "Pairs"),
        table(["Record", ">Score", ""], best.map(row)), note(`The best ${best.length} of ${count(pairs)}.`)];
    }),
  ];
}

function explained(pair) {
  const row = (field) =>
    [field.field, field.values_l.join(" | "), field.values_r.join(" | "), field.level, String(field.weight)];
  return [
    el("h3", {}, `${pair.id_l} against ${pair.id_r}`),
    pair.shared_keys.map((key) => note(`Shared key of rule ${key.rule}: ${keyText(key)}`)),
    table(["Field", "Left", "Right", "Level", ">Weight"],
      [["prior", "", "", "", String(pair.prior)], ...pair.fields.map(row)]),
    note(`Score ${pair.score}: ${pair.match ? "a match" : "no match"} at the threshold of ${pair.threshold}.`, ""),
    joined(pair.entities, pair.id_r),
  ];
}

function joined({ together, connected, matches, kept_apart: conflict }, goal) {
  if (!connected) return note("No chain of matches connects them.", "");
  const why = conflict && (conflict.source === null ? `score ${conflict.score}` : `are both from ${conflict.source}`);
  const apart = conflict?.id_l ? `${conflict.rule}: ${conflict.id_l} and ${conflict.id_r} ${why}` : (conflict?.rule ?? "the job's rules");
  return el("div", {},
    note(together ? "They share an entity." : `Kept apart by ${apart}.`, ""),
    matches.length === 0 ? [] : table(["From", "To", ">Score"], matches.map(({ from, to, score }) => [from, to, String(score)])),
    (matches.at(-1)?.to ?? goal) === goal ? [] : note(`The chain goes on from ${matches.at(-1).to}.`, ""));
}
