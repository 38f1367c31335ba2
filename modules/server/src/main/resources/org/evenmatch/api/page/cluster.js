import { get } from "./api.js";
import { bytes, card, count, duration, el, figures, note, state, sum, table, wide } from "./dom.js";

const ROWS = 15;

const health = (node) => (!node.up ? "down" : node.draining ? "draining" : "up");
const role = (node) => (node.leader ? "leader" : node.voter ? "voter" : node.role);
const stores = (node) => node.role === "storage";

/** The overview: nodes, jobs and data sets. */
export function clusterView() {
  const summary = el("div", {});
  const work = el("div", { class: "cards" });
  const list = el("div", {});
  const filter = el("input", {
    type: "search", placeholder: "Filter by name, address, zone, role or state", "aria-label": "Filter nodes", input: showNodes,
  });
  let nodes = [];

  function showNodes() {
    const found = nodes.filter((node) =>
      [node.name, node.address, node.zone, health(node), role(node)].join(" ").includes(filter.value));
    list.replaceChildren(nodeTable(found));
  }

  async function refresh() {
    // The nodes come first, as they can be listed even without a leader.
    const cluster = await get("cluster");
    nodes = cluster.nodes;
    summary.replaceChildren(overview(cluster));
    showNodes();
    const [{ jobs }, { datasets }] = await Promise.all([get("jobs"), get("datasets")]);
    work.replaceChildren(jobTable(jobs), datasetTable(datasets));
    return 5000;
  }

  return { title: "Cluster", parts: [summary, work, card("Nodes", filter, list)], refresh };
}

function overview({ nodes, under_replicated: lacking, tolerate, survives, healed, problem, expired }) {
  const up = nodes.filter((node) => node.up);
  const voters = nodes.filter((node) => node.voter);
  const votersUp = voters.filter((node) => node.up);
  const leader = nodes.find((node) => node.leader);
  const zones = new Set(nodes.filter(stores).map((node) => node.zone));
  const free = up.filter(stores).map((node) => node.free_bytes);
  const square = (node) =>
    el("i", { class: `${health(node)} ${node.voter ? "voter" : ""}`, title: `${node.name}: ${health(node)} ${role(node)}` });
  return wide(card("Cluster",
    figures(
      ["Nodes up", `${count(up.length)} of ${count(nodes.length)}`, up.length < nodes.length ? "warn" : ""],
      ["Voters up", `${votersUp.length} of ${voters.length}`, votersUp.length < voters.length ? "bad" : ""],
      ["Leader", leader?.name ?? "none", leader ? "" : "bad"],
      ["Files short of copies", lacking == null ? "unknown" : count(lacking), lacking === 0 ? "" : "bad"],
      ["Machines it can lose", String(survives?.machines ?? "unknown"), survives?.machines === tolerate ? "" : "bad"],
      zones.size > 1 && ["Zones it can lose", String(survives?.zones ?? "unknown"), survives?.zones ? "" : "warn"],
      expired.length > 0 && ["Expired nodes", count(expired.length), "warn"],
      ["Disk free", bytes(sum(free))],
      free.length > 0 && ["On the fullest node", bytes(Math.min(...free))],
      ["Copies of each file", String(tolerate + 1)]),
    !healed && note(`Not healed: ${problem}.`, "warn"),
    el("div", { class: "grid" }, nodes.map(square)),
    note("Green is up, red is down, amber is draining. Voters are round.")));
}

function nodeTable(nodes) {
  const urgency = (node) => [!node.up, node.draining, node.leader, node.voter, true].indexOf(true);
  const sorted = nodes.toSorted((a, b) => urgency(a) - urgency(b) || a.free_bytes - b.free_bytes);
  const row = (node) => [node.name, state(health(node)), role(node), node.address, node.zone,
    String(node.threads), bytes(node.memory_bytes), node.up ? bytes(node.free_bytes) : ""];
  return el("div", {},
    table(["Node", "State", "Role", "Address", "Zone", ">Threads", ">Heap", ">Disk free"], sorted.slice(0, ROWS).map(row)),
    nodes.length > ROWS && note(`${ROWS} of ${count(nodes.length)}: those in trouble, the voters, then the fullest.`));
}

function jobTable(jobs) {
  const row = (job) => [el("a", { href: `#/job/${encodeURIComponent(job.job)}` }, job.job), job.dataset,
    state(job.state), new Date(job.submitted).toLocaleString(), job.seconds == null ? "" : duration(job.seconds)];
  return card("Jobs",
    jobs.length ? table(["Job", "Data set", "State", "Submitted", ">Took"], jobs.slice(-ROWS).reverse().map(row)) : note("No jobs yet."),
    jobs.length > ROWS && note(`The latest ${ROWS} of ${count(jobs.length)}.`));
}

function datasetTable(datasets) {
  const row = ({ name, sources, live, counts }) =>
    [name, count(sources.length), count(counts.batches), live === undefined ? "" : count(live), count(counts.records), bytes(counts.bytes)];
  return card("Data sets", datasets.length
    ? table(["Data set", ">Sources", ">Batches", ">Live records", ">Records loaded", ">Size"], datasets.map(row))
    : note("Nothing is loaded yet."));
}
