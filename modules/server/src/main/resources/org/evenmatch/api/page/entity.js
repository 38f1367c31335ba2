import { citation, titleOf } from "./citation.js";
import { decisionForm, standingOn } from "./decide.js";
import { decisionLine } from "./decisions.js";
import { button, card, count, el, link, note, plural, quoted } from "./dom.js";
import { countedPager, range } from "./paging.js";
import { selection } from "./selection.js";

const MOST_COUNTED = 1_000_000;

/** An entity's members, of which the user can compare two or split some off. */
export async function entityView(dataset, query, { publication }) {
  const asked = query.get("id") ?? "";
  const { entity_id: id, size, first, members } = await dataset.get("entity/members", { id: asked, ...range(query) });
  const records = await dataset.records([first, ...members]);
  const toForm = button("Split off…", () => form.querySelector("input").focus());
  // In a later publication, the ticked records may belong to another entity.
  const ticked = selection(dataset, `${id} ${publication}`, "Tick two records to compare them, or tick those that do not belong here.", toForm);
  // Only a split of two members has the same sides as a decision on a pair, and so can replace one.
  const standing = size === 2 && members.length === 2 ? await standingOn(dataset, members) : null;
  const lines = el("div", { class: "stack" });
  const show = () => lines.replaceChildren(...standing.decisions.map((each) => decisionLine(each)));
  if (standing) show();
  const form = decisionForm(dataset, [["split", "Split off the ticked records"]], () => [...ticked.ids],
    async (sent) => ({ publication, replaces: await standing?.seen(sent) ?? [] }), answered);

  async function answered(saved) {
    if (saved) ticked.clear();
    await standing?.refresh().then(show, (error) => lines.replaceChildren(note(error.message, "bad")));
  }

  function item(record) {
    const content = citation(dataset, record,
      record.id !== first && link(dataset.address("compare", { a: first, b: record.id }), "Compare with the first"));
    return size > 1 ? ticked.item(record.id, content) : el("li", {}, content);
  }

  return [
    el("div", {},
      note(`Entity ${id} · ${size > MOST_COUNTED ? `over ${count(MOST_COUNTED)} records` : plural(size, "record")}`),
      el("h2", { class: "title" }, quoted(records.has(first) ? titleOf(records.get(first)) : id)),
      asked !== id && note(`${asked} is retired. This entity is its successor.`, "warn")),
    el("div", { class: "stack" },
      size > 1 && ticked.bar,
      el("ul", { class: "rows" }, members.map((member) => records.get(member)).filter(Boolean).map(item)),
      countedPager(query, Math.min(size, MOST_COUNTED))),
    size > 1 && card("Split this entity", note("The ticked records will be kept apart from each of the others."), standing && lines, form),
  ];
}
