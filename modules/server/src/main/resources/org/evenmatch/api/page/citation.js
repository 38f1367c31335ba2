// A record in a few lines.

import { badge, el, link, quoted } from "./dom.js";
import { isMarc } from "./labels.js";

const TABLE_FIELDS = 6;

export function shortened(text, most) {
  const letters = [...text.slice(0, 2 * most + 2)];
  return letters.length > most ? `${letters.slice(0, most).join("")}…` : text;
}

const values = (record, name) => shortened((record.fields.get(name) ?? []).join("; "), 240);
const titleField = (record) => ["title", "name"].find((name) => record.fields.has(name));

export const titleOf = (record) => values(record, titleField(record)) || record.id;

function details(record) {
  const text = (name) => values(record, name);
  if (!isMarc(record)) {
    const others = [...record.fields.keys()].filter((name) => name !== titleField(record));
    return others.slice(0, TABLE_FIELDS).map((name) => `${name}: ${text(name)}`);
  }
  const imprint = [text("publisher"), text("date") || text("year")].filter(Boolean).join(", ");
  return [text("author"), text("edition"), imprint, text("extent"), text("document_number"),
    text("isbn") && `ISBN ${text("isbn")}`].filter(Boolean);
}

/** `extras` go at the end of the line that has the record's id. */
export function citation(dataset, record, ...extras) {
  return el("div", { class: "citation" },
    el("b", {}, link(dataset.address("record", { id: record.id }), quoted(titleOf(record)))),
    el("p", {}, details(record).map((text, i) => [i > 0 && " · ", quoted(text)])),
    el("p", { class: "facts" }, el("code", {}, quoted(record.id)),
      isMarc(record) && record.fields.has("carrier") && badge(values(record, "carrier")), extras));
}

export const entityLink = (dataset, id) => link(dataset.address("entity", { id }), "Entity ", quoted(id));
