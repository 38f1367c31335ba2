// The frame around a cataloguer's views of one data set.

import { get } from "./api.js";
import { compareView } from "./compare.js";
import { Dataset } from "./dataset.js";
import { decisionsView } from "./decisions.js";
import { el, link } from "./dom.js";
import { entityView } from "./entity.js";
import { tabs } from "./paging.js";
import { publicationView } from "./publication.js";
import { publicationsView } from "./publications.js";
import { recordView } from "./record.js";
import { reviewView } from "./review.js";
import { searchView } from "./search.js";
import { sourcesView } from "./sources.js";
import { empty, later, sentence } from "./states.js";

/** Each view's title, its tab, and the function that gives its content. */
const VIEWS = new Map([
  ["search", ["Search", "search", searchView]],
  ["record", ["Record", null, recordView]],
  ["entity", ["Entity", null, entityView]],
  ["compare", ["Compare two records", null, compareView]],
  ["review", ["Review", "review", reviewView]],
  ["decisions", ["Decisions", "decisions", decisionsView]],
  ["sources", ["Sources", "sources", sourcesView]],
  ["publications", ["Publications", "publications", publicationsView]],
  ["publication", ["Publication", "publications", publicationView]],
]);
const TABS = ["search", "review", "decisions", "sources", "publications"];

export function catalogueView(name, [view = "search"], query) {
  if (!VIEWS.has(view)) return null;
  const [title, tab, content] = VIEWS.get(view);
  const dataset = new Dataset(name);
  const edition = el("span", { class: "faint" });

  async function load() {
    const latest = await dataset.get("published/summary").catch((error) => {
      if (error.status !== 404) throw error;
    });
    if (!latest) {
      if (await get(`datasets/${name}`).then(() => false, (error) => error.status === 404)) {
        return empty(`There is no data set named ${name}`, link("#/", "Choose another"));
      }
      return empty(`${name} has no publication yet`, "Run a job, and then publish it with ", el("code", {}, "evenmatch publish JOB"), ".");
    }
    edition.textContent = `publication ${latest.publication}`;
    return content(dataset, query, latest);
  }

  const bar = el("div", { class: "bar" },
    tabs("Views", "tabs", TABS.map((each) => [sentence(each), dataset.address(each), each === tab])),
    el("p", {}, el("b", {}, name), " ", edition));
  return { title: `${title} · ${name}`, parts: [bar, el("h1", { tabindex: -1, class: "unseen" }, title), later(load)] };
}
