// Links between the pages of a list, and between sibling views.

import { varied } from "./address.js";
import { count, el } from "./dom.js";

export const PAGE_ROWS = 20;

const pageOf = (query) => Math.max(1, Number.parseInt(query.get("page"), 10) || 1);

/** The rows that the address asks for. */
export const range = (query) => ({ offset: (pageOf(query) - 1) * PAGE_ROWS, limit: PAGE_ROWS });

function pager(previous, text, next) {
  const step = (href, rel, label) => el("a", { href, rel, class: "button" }, label);
  return Boolean(previous || next) && el("nav", { class: "pager", "aria-label": "Pages" },
    step(previous, "prev", "← Previous"), el("span", {}, text), step(next, "next", "Next →"));
}

/** For a list of known length. */
export function countedPager(query, total) {
  const page = pageOf(query);
  const last = Math.max(1, Math.ceil(total / PAGE_ROWS));
  const shown = `${count((page - 1) * PAGE_ROWS + 1)}–${count(Math.min(total, page * PAGE_ROWS))} of ${count(total)}`;
  return pager(page > 1 && varied({ page: Math.min(last, page - 1) }), page > last ? "Past the end" : shown,
    page < last && varied({ page: page + 1 }));
}

/** The cursor of the page that the address asks for. It lists those of the earlier pages too. */
export const cursor = (query) => query.getAll("after").at(-1);

/** For a list that tells only where its next page starts. */
export function cursorPager(query, next) {
  const trail = query.getAll("after");
  return pager(trail.length > 0 && varied({ after: trail.slice(0, -1) }), `Page ${trail.length + 1}`,
    next != null && varied({ after: [...trail, next] }));
}

/** Each tab is a label, an address and whether it is the current one. */
export const tabs = (label, kind, all) => el("nav", { class: kind, "aria-label": label },
  all.map(([text, href, current]) => el("a", { href, "aria-current": current && "page" }, text)));
