import { citation, titleOf } from "./citation.js";
import { decisionForm } from "./decide.js";
import { changeLink, decisionLine } from "./decisions.js";
import { button, card, count, el, link, note, plural, quoted } from "./dom.js";
import { countedPager, range } from "./paging.js";
import { selection } from "./selection.js";
import { standingOn } from "./standing.js";

const MOST_COUNTED = 1_000_000;
const MOST_SPLIT = 100_000;

const parts = ({ decision }) => decision === "split" || decision === "apart";

const party = (ids, size) => [ids.map((id, i) => [i > 0 && ", ", el("code", {}, quoted(id))]), size > ids.length && ` and ${count(size - ids.length)} more`];

const decided = (dataset, each) => el("div", {}, decisionLine(each, changeLink(dataset, each)),
  note([party(each.ids_l, each.count_l), parts(each) ? " apart from " : " with ", party(each.ids_r, each.count_r)], ""));

/** An entity's members, of which the user can compare two or split some off. */
export async function entityView(dataset, query, { publication }) {
  const asked = query.get("id") ?? "";
  const { entity_id: id, size, first, members } = await dataset.get("entity/members", { id: asked, ...range(query) });
  const pending = el("p", { class: "notice warn", hidden: true }, "This entity will be split when the next job is run and published. The decisions are listed below.");
  const draw = (decisions) => {
    // A decision that parts members of a published entity can only be newer than its job.
    pending.hidden = !decisions.some(parts);
    return decisions.map((each) => decided(dataset, each));
  };
  const [records, standing] = await Promise.all([dataset.records([first, ...members]),
    size > 1 && size <= MOST_SPLIT ? standingOn(dataset, { entity_of: first }, draw) : null]);
  const toForm = button("Split off…", () => form.querySelector("input").focus());
  // In a later publication, the ticked records may belong to another entity.
  const ticked = selection(dataset, `${id} ${publication}`, "Tick two records to compare them, or tick those that do not belong here.", toForm);
  const form = decisionForm(dataset, [["split", "Split off the ticked records"]], () => [...ticked.ids],
    async (sent) => ({ publication, replaces: await standing?.seen(sent) ?? [] }), answered);

  async function answered(saved) {
    if (saved) ticked.clear();
    await standing?.refresh(saved);
  }

  function item(record) {
    const content = citation(dataset, record,
      record.id !== first && link(dataset.address("compare", { a: first, b: record.id }), "Compare with the first"));
    return size > 1 ? ticked.item(record.id, content) : el("li", {}, content);
  }

  return [
    el("div", {},
      note(["Entity ", quoted(id), ` · ${size > MOST_COUNTED ? `over ${count(MOST_COUNTED)} records` : plural(size, "record")}`]),
      el("h2", { class: "title" }, quoted(records.has(first) ? titleOf(records.get(first)) : id)),
      asked !== id && note([quoted(asked), " is retired. This entity is its successor."], "warn")),
    el("div", { class: "stack" },
      pending,
      size > 1 && ticked.bar,
      el("ul", { class: "rows" }, members.map((member) => records.get(member)).filter(Boolean).map(item)),
      countedPager(query, Math.min(size, MOST_COUNTED))),
    size > 1 && card("Split this entity", standing?.lines, note("The ticked records will be kept apart from each of the others."), form),
  ];
}
