import { citation, entityLink } from "./citation.js";
import { card, el, plural } from "./dom.js";
import { sheet } from "./sheet.js";

/** One published record, as it was catalogued. */
export async function recordView(dataset, query) {
  const [record] = await dataset.wholeRecords([query.get("id") ?? ""]);
  const { size } = await dataset.get("entity/members", { record: record.id, limit: 1 });
  const company = size === 1 ? " has no other record" : ` has ${plural(size - 1, "other record")}`;
  return [
    el("section", { class: "lead" }, citation(dataset, record, el("span", {}, entityLink(dataset, record.entity_id), company))),
    card("As catalogued", sheet([record])),
  ];
}
