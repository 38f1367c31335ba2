import { go, varied } from "./address.js";
import { citation, entityLink } from "./citation.js";
import { count, el, link, note, plural, quoted } from "./dom.js";
import { areMarc } from "./labels.js";
import { countedPager, range } from "./paging.js";
import { ranked, titleWords } from "./ranking.js";
import { selection } from "./selection.js";
import { empty, later, sentence } from "./states.js";

const MARC_CHOICES = [["title", "Title or ISBN"], ["names", "Author"], ["title_original", "Title in the original script"],
  ["publisher", "Publisher"], ["series", "Series"], ["issn", "ISSN"], ["document_number", "Document number"]];

/** The cluster finds records in the order of their storage, and the page ranks so many at a time. */
const RANKED = 1000;
const MEMBERS_READ = 100;
const HITS_NAMED = 3;
const HOLDERS_NAMED = 12;

/** No field's name starts with a space. */
const RECORD_ID = " record";
const ENTITY_ID = " entity";

/** The digits of a text that has the shape of an ISBN, perhaps before a qualifier such as "(pbk.)", or else undefined. */
const isbnIn = (text) =>
  text.normalize("NFKC").replace(/^\s*isbn(-?1[03](?=[\s:]))?:?/i, "").replace(/[(:;].*/, "")
    .replace(/[\s\p{Pd}\p{Cf}−.]/gu, "").match(/^(\d{9}[\dx]|97[89]\d{10})$/i)?.[0];

function choicesFor(fields) {
  const rank = (name) => ["name", "title"].indexOf(name);
  const named = areMarc(fields) ? MARC_CHOICES.filter(([name]) => fields.includes(name))
    : fields.toSorted((a, b) => rank(b) - rank(a)).map((name) => [name, sentence(name.replaceAll("_", " "))]);
  return [...named, [RECORD_ID, "Record id"], [ENTITY_ID, "Entity id"]];
}

/** Nobody can see whether an id's accents are composed. If this fails, the record's view says why. */
async function asStored(dataset, id) {
  const forms = [...new Set([id, id.normalize("NFC"), id.normalize("NFD")])];
  const found = forms.length > 1 ? await dataset.records(forms).catch(() => null) : null;
  return forms.find((form) => found?.has(form)) ?? id;
}

/** Finds published records by words, by an ISBN or by an id. */
export function searchView(dataset, query, latest) {
  const choices = choicesFor(latest.fields);
  const text = query.get("q")?.trim();
  const field = query.get("in") ?? choices[0][0];
  const words = el("input", { type: "search", "aria-label": "Search for", placeholder: "Search the catalogue", required: true, value: text });
  const where = el("select", { "aria-label": "Search in" },
    choices.map(([value, label]) => el("option", { value, selected: value === field }, label)));

  async function submit(event) {
    event.preventDefault();
    const typed = words.value.trim();
    const id = where.value === RECORD_ID ? await asStored(dataset, typed) : typed;
    go([RECORD_ID, ENTITY_ID].includes(where.value) ? dataset.address(where.value.trim(), { id })
      : dataset.address("search", { q: typed, in: where.value }));
  }

  const form = el("form", { submit, role: "search", class: "search large" }, words, where, el("button", { class: "primary" }, "Search"));
  if (text) return [form, later(() => results(dataset, query, latest, field, text), "Searching…")];
  setTimeout(() => words.focus());
  return [form, empty(`${plural(latest.records, "record")} in ${count(latest.entities)} ${latest.entities === 1 ? "entity" : "entities"}`,
    "An entity is a group of records that describe the same thing. Search for a few words in any order, or ",
    link(dataset.address("review"), "review the doubtful cases"), ".")];
}

async function results(dataset, query, latest, field, text) {
  const isbn = ["title", "isbn"].includes(field) && latest.fields.includes("isbn") && isbnIn(text);
  const find = (terms) => dataset.get("find", { ...terms, limit: RANKED + 1, after: query.get("after"), format: "json" });
  let searched = field === "id" ? "_id" : field;
  let rows = await find(isbn ? { isbn } : { where: `${searched}=${field === "title" ? titleWords(text) : text}` });
  // A title in another script is usually catalogued in Latin letters, with the original beside it.
  if (rows.length === 0 && !isbn && field === "title" && latest.fields.includes("title_original")) {
    searched = "title_original";
    rows = await find({ where: `${searched}=${text}` });
  }
  if (rows.length === 0) {
    return isbn ? empty("No record has this ISBN", "Both its 10-digit and its 13-digit form were searched. Try the title.")
      : empty("No record has all of these words", "Words must be whole. Try fewer words.");
  }
  const entities = ranked(rows.slice(0, RANKED), isbn ? null : searched, text);
  const { offset, limit } = range(query);
  const shown = entities.slice(offset, offset + limit);
  const [records, ...wholes] = await Promise.all([dataset.records(shown.map(([best]) => best.id)),
    ...shown.map(([best]) => dataset.get("entity/members", { record: best.id, limit: MEMBERS_READ }).catch(() => null))]);
  const ticked = selection(dataset, "search", "Tick two records to compare them, also from different searches.");
  const item = ([{ id }, ...others], i) => records.has(id) &&
    ticked.item(id, citation(dataset, records.get(id), entityLink(dataset, records.get(id).entity_id), wholes[i] && holders(wholes[i]),
      others.length > 0 && el("span", {}, "also found: ", quoted(others.slice(0, HITS_NAMED).map((row) => row.id).join(", ")), others.length > HITS_NAMED && ", …")));
  return [ticked.bar, el("ul", { class: "rows" }, shown.map(item)), countedPager(query, entities.length),
    rows.length > RANKED && note([`These are the entities of ${count(RANKED)} records, and more have these words. Add a word, or `,
      link(varied({ after: rows[RANKED - 1].id, page: null }), "go on to the next ones"), "."])];
}

/** An entity's size and sources. */
function holders({ size, members }) {
  const sources = [...new Set(members.filter((id) => id.includes(":")).map((id) => id.slice(0, id.indexOf(":"))))];
  const more = sources.length > HOLDERS_NAMED || size > members.length;
  return el("span", {}, plural(size, "record"),
    sources.length > 0 && [", held by ", quoted(sources.slice(0, HOLDERS_NAMED).join(", ")), more && " and perhaps others"]);
}
