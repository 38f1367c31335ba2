import { go, varied } from "./address.js";
import { citation, entityLink } from "./citation.js";
import { badge, card, count, el, figures, link, moment, note, quoted, table } from "./dom.js";
import { countedPager, cursor, cursorPager, PAGE_ROWS, range } from "./paging.js";
import { CHANGE_HEADINGS, changeCounts, legend } from "./publications.js";
import { empty, later } from "./states.js";

const changed = ({ added, removed, edited, moved }) => added + removed + edited + moved;

/** What one publication changed: the counts of each source, or with `source` the records. */
export async function publicationView(dataset, query, latest) {
  const number = Number.parseInt(query.get("number"), 10) || 0;
  const publication = await dataset.get(`publications/${number}`);
  const source = query.get("source");
  const counts = source ? publication.sources.find((each) => each.source === source) : publication;
  const title = `Publication ${number}`;
  const head = el("section", {},
    el("h2", { class: "title" }, source === null ? title : [link(dataset.address("publication", { number }), title), " › ", quoted(source || "all records")]),
    note(`${moment(publication.time)} · ${publication.job} · ${count(publication.records)} records`
      + (publication.reverts == null ? "" : ` · takes back publication ${publication.reverts}`)),
    counts && figures(...changeCounts(counts).map((value, i) => [CHANGE_HEADINGS[i].slice(1), value])),
    legend(),
    source !== null && number !== latest.publication
      && note(`The changes are those of publication ${number}. Records and entities are shown as they are now, in publication ${latest.publication}.`, "warn"));
  if (!counts || changed(counts) === 0) return [head, empty("Nothing changed")];
  return [head, source === null ? sources(dataset, publication, query) : later(() => records(dataset, number, source, query))];
}

function sources(dataset, { publication: number, sources: all }, query) {
  const wanted = query.get("filter") ?? "";
  const filter = el("input", { type: "search", placeholder: "Name of a source", "aria-label": "Name of a source", value: wanted });
  const found = all.filter((each) => (each.source ?? "").toLowerCase().includes(wanted.toLowerCase())).sort((a, b) => changed(b) - changed(a));
  const { offset, limit } = range(query);
  const listing = (source, text) => link(dataset.address("publication", { number, source }), quoted(text));
  const row = (each) => [each.source === null ? "No source" : listing(each.source, each.source), ...changeCounts(each)];

  function submit(event) {
    event.preventDefault();
    go(varied({ filter: filter.value.trim() || null, page: null }));
  }

  return el("div", { class: "stack" },
    card("Changes by source",
      el("form", { submit, class: "search" }, filter, el("button", {}, "Filter"), listing("", "All changed records")),
      found.length ? table(["Source", ...CHANGE_HEADINGS], found.slice(offset, offset + limit).map(row)) : note("No source of this name changed.")),
    countedPager(query, found.length));
}

async function records(dataset, number, source, query) {
  const read = (start) => dataset.get(`publications/${number}/changes`, { source: source || null, start, limit: PAGE_ROWS });
  let page = await read(cursor(query));
  while (page.changes.length === 0 && page.next !== null) page = await read(page.next);
  if (page.changes.length === 0) {
    return cursor(query) ? [empty("No more changes"), cursorPager(query, null)]
      : empty("Every record was new", "A first publication keeps no list of changes.");
  }
  const published = await dataset.records(page.changes.map((change) => change.id));

  function item({ id, old_entity_id: before, new_entity_id: after, edited }) {
    const facts = [!before && badge("added", "up"), !after && badge("removed", "bad"), edited && badge("edited", "running"),
      before && after && before !== after && badge(`moved from ${before}`, "warn"), after ? entityLink(dataset, after) : `was in ${before}`];
    return el("li", {}, published.has(id) ? citation(dataset, published.get(id), facts)
      : el("p", { class: "facts" }, el("code", {}, quoted(id)), facts));
  }

  return [el("ul", { class: "rows" }, page.changes.map(item)), cursorPager(query, page.next)];
}
