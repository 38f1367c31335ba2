import { el, note } from "./dom.js";
import { isFinal } from "./states.js";

const NAME = "cataloguer";

/** The decisions on two records, which the view must show. `seen` gives the times of those that a new one may end. */
export async function standingOn(dataset, [one, other]) {
  const read = async () => (await dataset.get("overrides/latest", { id_l: one, id_r: other })).decisions;
  return {
    decisions: await read(),
    async refresh() {
      this.decisions = await read();
    },
    // A decision that the user gave up may have landed since the view was read. It is no rival's.
    async seen(sent) {
      const isSent = (each) => Object.keys(sent).every((name) => each[name] === sent[name]);
      const own = sent ? (await read().catch(() => [])).filter(isSent) : [];
      return [...this.decisions, ...own].map((each) => each.time);
    },
  };
}

/**
 * The form that records a decision on the records that `ids` gives. Each action is an override's
 * name and its button's label. `seen` gives the fields that tell the cluster what the user knows of;
 * it gets the last decision that this tab has sent on these records, unless that was confirmed.
 * `answered` learns whether the decision was saved or refused.
 */
export function decisionForm(dataset, actions, ids, seen, answered) {
  const by = el("input", { name: "by", required: true, maxlength: 200, autocomplete: "name", value: localStorage.getItem(NAME) });
  const reason = el("input", { name: "reason", required: true, maxlength: 2000, autocomplete: "off" });
  const outcome = el("div", { role: "status", class: "outcome" });
  let busy = false;
  // A request without an answer may have been applied, so its repeat has the same key and body.
  let unanswered = null;

  async function send(action) {
    if (ids().length === 0) return note("Tick at least one record first.", "notice bad");
    const signed = { by: by.value.trim(), reason: reason.value.trim() };
    if (action !== "forget" && !(signed.by && signed.reason)) return note("Give your name and a reason.", "notice bad");
    const slot = JSON.stringify(["sent", dataset.name, ids()]);
    const choice = { action, ids: ids(), ...signed };
    if (unanswered?.choice !== JSON.stringify(choice)) {
      const body = JSON.stringify({ ...choice, ...(await seen(JSON.parse(sessionStorage.getItem(slot)))) });
      unanswered = { choice: JSON.stringify(choice), body, key: crypto.randomUUID() };
    }
    sessionStorage.setItem(slot, JSON.stringify({ decision: action, ...signed }));
    try {
      await dataset.decide(unanswered.body, unanswered.key);
    } catch (error) {
      if (!isFinal(error)) return note(`The decision may not be saved. It is safe to try again. ${error.message}`, "notice bad");
      unanswered = null;
      await answered(false);
      return note(`Not saved: ${error.message}`, "notice bad");
    }
    unanswered = null;
    sessionStorage.removeItem(slot);
    localStorage.setItem(NAME, by.value.trim());
    reason.value = "";
    await answered(true);
    return note(`${action === "forget" ? "Forgotten" : "Saved"}. The catalogue changes when the next job is run and published.`, "notice up");
  }

  async function submit(event) {
    event.preventDefault();
    if (busy) return;
    busy = true;
    outcome.replaceChildren(note("Saving…"));
    outcome.replaceChildren(await send(event.submitter.value));
    busy = false;
  }

  // Enter in a field would press the first button, which is no choice of the user's.
  const keydown = (event) => actions.length > 1 && event.key === "Enter" && event.target.matches("input") && event.preventDefault();
  // The first click of a double click may bring another button under the pointer.
  const click = (event) => event.detail > 1 && event.preventDefault();
  const choice = ([value, label]) => el("button", { value, click, class: value !== "forget" && "primary", formnovalidate: value === "forget" }, label);
  return el("form", { submit, keydown, class: "decision" },
    el("label", {}, "Your name", by), el("label", { class: "grow" }, "Why", reason),
    el("div", { class: "actions" }, actions.map(choice)), outcome);
}
