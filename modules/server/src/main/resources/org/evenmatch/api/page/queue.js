// The review queue: one undecided case at a time, and one key for each decision.

import { nameField, refusal } from "./decide.js";
import { button, count, el, note, plural, points } from "./dom.js";
import { sheet } from "./sheet.js";
import { empty, isFinal, later } from "./states.js";
import { verdict } from "./verdict.js";

/** Nobody has read a case in less time, so a key that is pressed twice decides only once. */
const READING_MILLIS = 400;
const REASON = "Seen in the review queue";

const nameOf = (each) => JSON.stringify([each.id_l, each.id_r]);

export function queueView(dataset, below) {
  const by = nameField();
  const reason = el("input", { name: "reason", maxlength: 2000, autocomplete: "off", placeholder: REASON });
  const left = el("b", {});
  const outcome = el("div", { role: "status", class: "outcome" });
  const stage = el("div", {});
  const key = (letter, label, action, kind) =>
    button([label, el("kbd", {}, letter)], () => act(action), { "aria-keyshortcuts": letter, class: kind });
  const choices = [key("T", "Keep together", () => decide("together"), "primary"),
    key("A", "Keep apart", () => decide("apart"), "primary"), key("S", "Skip", skip)];
  const undo = key("U", "Undo", takeBack);
  const view = el("div", { class: "stack queue", tabindex: -1, keydown },
    el("section", { class: "decision" }, el("label", {}, "Your name", by), el("label", { class: "grow" }, "Why", reason),
      el("div", { class: "actions" }, choices, undo), el("p", { class: "outcome" }, left), outcome),
    stage);

  const skipped = new Set();
  const decided = [];
  let queue = null;
  let cases = [];
  /** The case whose records are on the screen. */
  let shown = null;
  let busy = false;
  // A request without an answer may have been applied, so its repeat has the same key and body.
  let unanswered = null;

  function enable() {
    for (const choice of choices) choice.disabled = busy || !shown;
    undo.disabled = busy || decided.length === 0;
  }

  function keydown(event) {
    if (event.target.matches("input")) return event.key === "Enter" && view.focus();
    if (event.repeat || event.ctrlKey || event.metaKey || event.altKey) return;
    [...choices, undo].find((each) => each.getAttribute("aria-keyshortcuts") === event.key.toUpperCase())?.click();
    // The key may have moved the focus to a field.
    if (document.activeElement !== event.target && document.activeElement.matches("input")) event.preventDefault();
  }

  async function act(action) {
    view.focus({ preventScroll: true });
    busy = true;
    enable();
    try {
      outcome.replaceChildren(await action() ?? "");
    } finally {
      busy = false;
      enable();
    }
  }

  function advance() {
    shown = null;
    enable();
    const turn = later(() => next(() => stage.firstChild === turn), "Looking for the next case…");
    stage.replaceChildren(turn);
    scrollTo(0, 0);
  }

  async function next(isCurrent) {
    if (cases.length === 0) {
      queue = await dataset.get("review", { below, limit: Math.min(1000, 50 + skipped.size) }).catch((error) => {
        if (error.status !== 404) throw error;
      });
      if (!queue) return empty("The pairs are gone", "They were dropped with their job. The next published job brings new ones.");
      cases = queue.cases.filter((each) => !skipped.has(nameOf(each)));
    }
    left.textContent = `${count(cases.length)}${queue.more ? " or more" : ""} to decide${skipped.size ? `, ${count(skipped.size)} skipped` : ""}`;
    if (cases.length === 0) {
      return empty("The queue is empty", `It looked at ${plural(queue.pairs, "pair")} nearest to the threshold of ${points(queue.threshold)}`,
        queue.complete ? "." : ", in a sample.");
    }
    const [first] = cases;
    // The decision and its undoing may both be published, and each changes the case's entities.
    const publication = first.undone ? await dataset.settledPublication() : queue.publication;
    const [records, judged] = await Promise.all([dataset.wholeRecords([first.id_l, first.id_r]),
      dataset.get("published/comparison", { id_l: first.id_l, id_r: first.id_r })]).catch((error) => {
      if (!isFinal(error)) throw error;
      return [];
    });
    if (!records) {
      // A record has left since the queue was read.
      skipped.add(nameOf(first));
      cases = cases.filter((each) => each !== first);
      return next(isCurrent);
    }
    setTimeout(() => {
      if (isCurrent()) shown = { ...first, publication };
      enable();
    }, READING_MILLIS);
    return [verdict(dataset, records, judged), el("section", {}, sheet(records))];
  }

  /** Gives null once the change is saved, or else what to tell the user. */
  async function send(change, replaces) {
    const choice = JSON.stringify(change);
    if (unanswered?.choice !== choice) unanswered = { choice, body: JSON.stringify({ ...change, replaces }), key: crypto.randomUUID() };
    try {
      await dataset.decide(unanswered.body, unanswered.key);
    } catch (error) {
      if (!isFinal(error)) return note(`The decision may not be saved. It is safe to try again. ${error.message}`, "notice bad");
      unanswered = null;
      cases = [];
      advance();
      return refusal(dataset, error, change.ids, false);
    }
    unanswered = null;
    return null;
  }

  async function decide(action) {
    if (!by.value.trim()) {
      by.focus();
      return note("Give your name, and press Enter.", "notice bad");
    }
    const taken = shown;
    const signed = { by: by.value.trim(), reason: reason.value.trim() || REASON };
    const failure = await send({ action, ids: [taken.id_l, taken.id_r], publication: taken.publication, ...signed }, []);
    if (failure) return failure;
    decided.push({ taken, sent: { decision: action, ...signed } });
    reason.value = "";
    cases = cases.filter((each) => nameOf(each) !== nameOf(taken));
    advance();
    return note(`Kept ${action}: ${taken.id_l} and ${taken.id_r}. The catalogue changes with the next publication.`, "notice up");
  }

  function skip() {
    skipped.add(nameOf(shown));
    cases = cases.filter((each) => !skipped.has(nameOf(each)));
    advance();
  }

  async function takeBack() {
    const { taken, sent } = decided.at(-1);
    const listed = await dataset.get("overrides/latest", { id_l: taken.id_l, id_r: taken.id_r }).catch((error) => error);
    if (listed instanceof Error) return note(listed.message, "notice bad");
    const own = listed.decisions.filter((each) => Object.keys(sent).every((name) => each[name] === sent[name]));
    const failure = own.length > 0 && await send({ action: "forget", ids: [taken.id_l, taken.id_r] }, own.map((each) => each.time));
    if (failure) return failure;
    decided.pop();
    cases.unshift({ ...taken, undone: true });
    advance();
    return note(own.length ? "Taken back." : "Your decision stands no longer.", "notice up");
  }

  advance();
  setTimeout(() => view.focus({ preventScroll: true }));
  return view;
}
