import { address } from "./address.js";
import { get } from "./api.js";
import { el, link, note, plural } from "./dom.js";
import { countedPager, range } from "./paging.js";
import { empty, later } from "./states.js";

/** The choice of a data set. With only one there is nothing to choose. */
export function homeView(query) {
  async function load() {
    const { datasets } = await get("datasets");
    if (datasets.length === 0) return empty("Nothing is loaded yet", "Load records with ", el("code", {}, "evenmatch load"), ".");
    if (datasets.length === 1) location.replace(address(["catalogue", datasets[0].name]));
    const { offset, limit } = range(query);
    const item = ({ name, sources, live }) => el("li", {}, el("div", {},
      el("b", {}, link(address(["catalogue", name]), name)),
      note([live !== undefined && plural(live, "record"), sources.length > 1 && plural(sources.length, "source")].filter(Boolean).join(" · "))));
    return [el("ul", { class: "rows" }, datasets.slice(offset, offset + limit).map(item)), countedPager(query, datasets.length)];
  }

  return { title: "Catalogues", parts: [el("h1", { tabindex: -1 }, "Choose a catalogue"), later(load)] };
}
