import { button, el, link, note } from "./dom.js";
import { isFinal } from "./states.js";

const NAME = "cataloguer";

export const nameField = () => el("input", {
  name: "by", required: true, maxlength: 200, autocomplete: "name", value: localStorage.getItem(NAME),
  input: (event) => localStorage.setItem(NAME, event.target.value.trim()),
});

/** Why a decision on some records was refused, in the page's words where the cluster's are those of the command line. */
export function refusal(dataset, { message }, [a, b], mayReload = true) {
  const told = (text, ...help) => note([`Not saved: ${text} `, help], "notice bad");
  if (message.includes("contradicts other overrides")) {
    const chain = message.split("\n").slice(1, -1).map((line) => `\n${line.replace(/^ *(--)?/, "")}`).join("");
    return told(`this contradicts other decisions. Forget one of them first.${chain}\n`, link(dataset.address("decisions"), "Open the decisions"));
  }
  if (message.includes("--split needs")) return told("leave at least one record unticked.");
  if (message.includes("look at it again")) {
    return told("these records have changed since you opened them.", mayReload && button("Look at them again", () => location.reload()));
  }
  return told(`${message.replace(/--(together|move|apart|split) /g, "$1 ")}.`, !mayReload && link(dataset.address("compare", { a, b }), "Open that pair"));
}

/**
 * The form that records a decision on the records that `ids` gives. Each action is an override's
 * name and its button's label. `seen` gives the fields that tell the cluster what the user knows of;
 * it gets the last decision that this tab has sent on these records, unless that was confirmed.
 * `answered` gets that decision if it was saved, and null if it was refused.
 */
export function decisionForm(dataset, actions, ids, seen, answered) {
  const by = nameField();
  // The reason outlasts the steps that a refusal asks for.
  const draft = `reason ${location.hash.replace(/&(page|differences)=[^&]*/g, "")}`;
  const reason = el("input", {
    name: "reason", required: true, maxlength: 2000, autocomplete: "off", value: sessionStorage.getItem(draft),
    input: () => sessionStorage.setItem(draft, reason.value),
  });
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
    const sent = { decision: action, ...signed };
    sessionStorage.setItem(slot, JSON.stringify(sent));
    try {
      await dataset.decide(unanswered.body, unanswered.key);
    } catch (error) {
      if (!isFinal(error)) return note(`The decision may not be saved. It is safe to try again. ${error.message}`, "notice bad");
      unanswered = null;
      await answered(null);
      return refusal(dataset, error, ids());
    }
    unanswered = null;
    sessionStorage.removeItem(slot);
    if (action !== "forget") {
      reason.value = "";
      sessionStorage.removeItem(draft);
    }
    await answered(sent);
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
