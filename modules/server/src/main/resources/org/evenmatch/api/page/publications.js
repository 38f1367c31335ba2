import { count, el, link, moment, note, table } from "./dom.js";
import { countedPager, range } from "./paging.js";

export const CHANGE_HEADINGS = [">Added", ">Removed", ">Edited", ">Moved"];
export const changeCounts = ({ added, removed, edited, moved }) => [added, removed, edited, moved].map(count);
export const legend = () => note("An edited record has other content than before. A moved record has another entity id.");

const MOST_LISTED = 10000;

/** The latest publications that are kept, newest first. */
export async function publicationsView(dataset, query) {
  const { publications } = await dataset.get("publications", { limit: MOST_LISTED });
  const { offset, limit } = range(query);
  const row = (each) => [
    [link(dataset.address("publication", { number: each.publication }), `Publication ${each.publication}`),
      each.reverts != null && ` takes back ${each.reverts}`, el("span", { class: "aside" }, moment(each.time))],
    ...changeCounts(each), count(each.records), count(each.entities)];
  return [
    el("section", {},
      table(["Publication", ...CHANGE_HEADINGS, ">Records", ">Entities"], publications.reverse().slice(offset, offset + limit).map(row)),
      legend()),
    countedPager(query, publications.length),
  ];
}
