import { card, count, el, get, keyText, note, plural, table, wide } from "./dom.js";

/** Finds a record by its id, shows its entity and explains its pairs. */
export function recordSearch(path) {
  const id = el("input", { type: "search", placeholder: "Record id", "aria-label": "Record id", required: "" });
  const found = el("div", {});
  const link = (text, click) => el("button", { type: "button", class: "link", click }, text);

  function show(record) {
    id.value = record;
    const explanation = el("div", { id: "explanation" });
    const explain = (other) =>
      explanation.replaceChildren(later(get(`${path}/explanation`, { id_l: record, id_r: other }), explained));
    found.replaceChildren(
      el("h3", {}, "Entity"),
      later(get(`${path}/entity`, { record }), (entity) => [
        note(`${entity.id}, with ${plural(entity.size, "record")}:`, ""),
        el("div", { class: "members" }, entity.members.map((member) => link(member, () => show(member)))),
      ]),
      explanation,
      el("h3", {}, "Pairs"),
      later(get(`${path}/neighbours`, { record }), ({ pairs, best }) => {
        if (best.length === 0) return note("It is in no pair.");
        explain(best[0].id);
        const row = (pair) => [link(pair.id, () => show(pair.id)), String(pair.score), link("Explain", () => explain(pair.id))];
        return [table(["Record", ">Score", ""], best.map(row)), note(`The best ${best.length} of ${count(pairs)}.`)];
      }));
  }

  function submit(event) {
    event.preventDefault();
    show(id.value);
  }

  return wide(card("Find a record", el("form", { submit }, id, el("button", {}, "Find")), found));
}

/** A placeholder that becomes the answer, or the reason why there is none. */
function later(answer, render) {
  const place = el("div", {}, note("Working…"));
  answer.then(render).then(
    (content) => place.replaceChildren(el("div", {}, content)),
    (error) => place.replaceChildren(note(error.message, "bad")));
  return place;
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
    joined(pair.entities),
  ];
}

function joined({ together, connected, matches, kept_apart: conflict }) {
  if (!connected) return note("No chain of matches connects them.", "");
  const why = conflict && (conflict.source === null ? `score ${conflict.score}` : `are both from ${conflict.source}`);
  const apart = conflict?.id_l ? `${conflict.rule}: ${conflict.id_l} and ${conflict.id_r} ${why}` : (conflict?.rule ?? "the job's rules");
  return el("div", {},
    note(together ? "They share an entity." : `Kept apart by ${apart}.`, ""),
    matches.length === 0 ? [] : table(["From", "To", ">Score"], matches.map(({ from, to, score }) => [from, to, String(score)])));
}
