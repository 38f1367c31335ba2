import { get } from "./api.js";
import { bytes, card, count, duration, el, figures, note, state, sum, table, wide } from "./dom.js";

const ROWS = 15;
const NAMED = 5;

const health = (node) => (node.up == null ? "unknown" : !node.up ? "down" : node.draining ? "draining" : node.slow ? "slow" : "up");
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
    const cluster = await get("cluster").catch((error) => {
      nodes = nodes.map((node) => ({ ...node, up: null, leader: false }));
      showNodes();
      summary.replaceChildren(wide(card("Cluster", note(error.status
        ? "No node answers, so nothing can be read, loaded or published. Start the nodes again, or check the network. Saved data stays on their disks."
        : error.message, "notice bad"))));
      throw error;
    });
    nodes = cluster.nodes;
    summary.replaceChildren(overview(cluster));
    showNodes();
    const [{ jobs }, { datasets }] = await Promise.all([get("jobs"), get("datasets")]);
    work.replaceChildren(jobTable(jobs), datasetTable(datasets));
    return 5000;
  }

  return { title: "Cluster", parts: [summary, work, card("Nodes", filter, list)], refresh };
}

function overview({ nodes, under_replicated: lacking, tolerate, survives, healed, problem, expired, following }) {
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
    trouble(nodes, tolerate),
    !healed && note(`Not healed: ${problem}.`, "warn"),
    following.map(order),
    el("div", { class: "grid" }, nodes.map(square)),
    note("Green is up, red is down, amber is draining or slow. Voters are round.")));
}

/** What the nodes that are down have stopped, and what to do. */
function trouble(nodes, tolerate) {
  const down = nodes.filter((node) => !node.up);
  const voters = nodes.filter((node) => node.voter);
  const lacking = Math.floor(voters.length / 2) + 1 - voters.filter((node) => node.up).length;
  const names = (some) => some.slice(0, NAMED).map((node) => `${node.name} (${node.address})`).join(", ") +
    (some.length > NAMED ? ` and ${count(some.length - NAMED)} more` : "");
  if (lacking > 0) {
    return note(`Loads, jobs and reads have stopped, as too few voters are up. Start ${lacking} of these again: ${names(down.filter((node) => node.voter))}.`, "notice bad");
  }
  if (!nodes.some((node) => node.leader)) {
    return note("There is no leader, so loads, jobs and reads wait. If that lasts, check that most voters are running and reach each other.", "notice bad");
  }
  const effect = nodes.filter((node) => node.up && stores(node)).length <= tolerate
    ? `Reads go on, but nothing is saved until ${tolerate + 1} storage nodes are up.` : "Loads, jobs and reads go on.";
  return down.length > 0 && note(`Down: ${names(down)}. ${effect} Start each again, or remove it with “evenmatch cluster remove”.`, "notice warn");
}

function order({ dataset, publication, halted, reason, wrong_answers: wrong, seconds_behind: behind }) {
  const state = `Following ${dataset}: publication ${publication}, ${behind.toFixed(1)} s behind.`;
  const troubles = [halted && `Halted: ${reason}`, wrong && `Wrong answers were published, ${wrong}.`].filter(Boolean);
  return troubles.length > 0 ? note([state, ...troubles].join(" "), "warn") : note(state);
}

function nodeTable(nodes) {
  const urgency = (node) => [!node.up, node.draining, Boolean(node.slow), node.leader, node.voter, true].indexOf(true);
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
