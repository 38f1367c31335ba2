import { button, count, el, note } from "./dom.js";

/**
 * The decisions that `query` selects, as `lines` which the view must show. `draw` makes them of the decisions.
 *
 * The user has seen those that stood when the view opened, and their own. A rival's decision that comes
 * later counts only once they say so, as a key that is pressed again proves no reading.
 */
export async function standingOn(dataset, query, draw) {
  const read = () => dataset.get("overrides/latest", query);
  const lines = el("div", { id: "standing", class: "stack", tabindex: -1 });
  const isSent = (sent) => (each) => sent && Object.keys(sent).every((name) => each[name] === sent[name]);
  const known = new Set();
  const learn = (some) => some.forEach((each) => known.add(each.time));
  let listed = await read();

  function accept(event) {
    // The first click of a double click may have brought this button under the pointer.
    if (event.detail > 1) return;
    learn(listed.decisions);
    show();
    lines.focus();
  }

  function show() {
    const { total, decisions } = listed;
    lines.replaceChildren(el("div", { class: "stack" }, draw(decisions),
      total > decisions.length && note(`and ${count(total - decisions.length)} older`),
      decisions.some((each) => !known.has(each.time)) && el("div", { class: "stack notice warn" },
        "Someone has decided since you opened this view. Read that before you decide.",
        el("div", {}, button("I have read it", accept)))));
  }

  learn(listed.decisions);
  show();
  return {
    lines,
    /** Reads them again, given the user's decision if one was just saved. */
    async refresh(saved) {
      try {
        listed = await read();
      } catch (error) {
        return lines.replaceChildren(note(error.message, "bad"));
      }
      learn(listed.decisions.filter(isSent(saved)));
      show();
    },
    /** The times of those that the user has seen. One that they gave up may have landed since the view was read. */
    async seen(sent) {
      if (sent) learn((await read().catch(() => listed)).decisions.filter(isSent(sent)));
      return [...known];
    },
  };
}
