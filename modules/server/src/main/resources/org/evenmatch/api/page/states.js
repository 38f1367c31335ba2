// What stands in for content: while it is awaited, when there is none, and when it failed.

import { button, el, note } from "./dom.js";

export const empty = (title, ...advice) => el("div", { class: "empty" }, el("b", {}, title), advice.length > 0 && note(advice));
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** Whether the same request would get the same refusal. */
export const isFinal = (error) => [400, 403, 404, 410].includes(error.status);

/** A placeholder that becomes what `load` gives, or the reason why it gave nothing. */
export function later(load, waiting = "Loading…") {
  const place = el("div", { class: "stack" });

  async function fill() {
    place.replaceChildren(el("p", { class: "waiting", role: "status" }, waiting));
    const content = await load().catch((error) => el("div", { class: "empty failure", role: "alert" },
      el("b", {}, { 400: "Check what you entered", 404: "Not found" }[error.status] ?? "This could not be shown"),
      note(error.message),
      !isFinal(error) && button("Try again", fill)));
    place.replaceChildren(...el("div", {}, content).childNodes);
  }

  fill();
  return place;
}
