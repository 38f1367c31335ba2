import { clusterView } from "./cluster.js";
import { jobView } from "./job.js";

const RETRY_MILLIS = 3000;
const trouble = document.getElementById("trouble");
let current = null;

function route() {
  const job = location.hash.match(/^#\/job\/([\w-]+)$/);
  current = job ? jobView(job[1]) : clusterView();
  document.title = `${current.title} · Evenmatch`;
  document.getElementById("where").textContent = current.title;
  document.getElementById("view").replaceChildren(...current.parts);
  poll(current, true);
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

addEventListener("hashchange", route);
route();
