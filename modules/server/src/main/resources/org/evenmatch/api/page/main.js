// Shows the view that the address names.

import { here } from "./address.js";
import { abandonReads } from "./api.js";
import { catalogueView } from "./catalogue.js";
import { clusterView } from "./cluster.js";
import { link } from "./dom.js";
import { homeView } from "./home.js";
import { jobView } from "./job.js";
import { tabs } from "./paging.js";
import { noteScroll } from "./scroll.js";
import { empty } from "./states.js";

const RETRY_MILLIS = 3000;
const NAME = /^[A-Za-z0-9][\w.-]*$/;
const trouble = document.getElementById("trouble");
const main = document.getElementById("view");
let current = null;

function choose({ segments, query }) {
  const [section, name, ...rest] = segments;
  if (!segments.every((segment) => NAME.test(segment))) return null;
  if (!section) return homeView(query);
  if (section === "cluster") return clusterView();
  if (section === "job" && name) return jobView(name, query);
  return section === "catalogue" && name ? catalogueView(name, rest, query) : null;
}

function route() {
  const scrollBack = noteScroll(main);
  abandonReads();
  const place = here();
  const operating = ["cluster", "job"].includes(place.segments[0]);
  current = choose(place) ?? { title: "No such view", parts: [empty("No view has this address", link("#/", "Go to the start"))] };
  document.title = `${current.title} · Evenmatch`;
  document.getElementById("sections").replaceChildren(
    tabs("Sections", "pills", [["Catalogue", "#/", !operating], ["Cluster", "#/cluster", operating]]));
  trouble.hidden = true;
  main.replaceChildren(...current.parts);
  // The keyboard goes on from the new view's start, as it would on a new page.
  (main.querySelector("h1") ?? main).focus({ preventScroll: true });
  scrollBack();
  if (current.refresh) poll(current, true);
}

/** A view's refresh returns the time until the next one, or null if nothing will change. */
async function poll(view, first) {
  if (view !== current) return;
  let pause = RETRY_MILLIS;
  if (first || !document.hidden) {
    try {
      pause = await view.refresh();
      trouble.hidden = true;
    } catch (error) {
      trouble.textContent = `Not up to date: ${error.message}`;
      trouble.hidden = view !== current;
    }
  }
  if (pause != null) setTimeout(poll, pause, view, false);
}

// A bookmark has the secret of an earlier "evenmatch ui", and finds the present one here.
localStorage.setItem("page", location.pathname);
addEventListener("hashchange", route);
route();
