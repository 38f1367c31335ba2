import { go } from "./address.js";
import { button, el, plural } from "./dom.js";

/**
 * Records that the user has ticked. They stay ticked on the other pages of `scope`, in this tab.
 * `bar` counts them, and has the button that compares two.
 */
export function selection(dataset, scope, hint, ...actions) {
  const key = `selected ${dataset.name} ${scope}`;
  const ids = new Set(JSON.parse(sessionStorage.getItem(key) ?? "[]"));
  const boxes = [];
  const status = el("span", { role: "status" });
  const compare = button("Compare", () => {
    const [a, b] = ids;
    clear();
    go(dataset.address("compare", { a, b }));
  }, { class: "primary" });
  const reset = button("Clear", clear);
  const bar = el("div", { class: "selection" }, status, el("div", {}, compare, actions, reset));

  function show() {
    sessionStorage.setItem(key, JSON.stringify([...ids]));
    status.textContent = ids.size ? `${plural(ids.size, "record")} ticked` : hint;
    compare.disabled = ids.size !== 2;
    bar.classList.toggle("active", ids.size > 0);
  }

  function clear() {
    ids.clear();
    for (const box of boxes) box.checked = false;
    show();
  }

  function item(id, content) {
    const change = () => {
      if (box.checked) ids.add(id);
      else ids.delete(id);
      show();
    };
    // Enter compares without a walk to the bar.
    const keydown = (event) => event.key === "Enter" && compare.click();
    const box = el("input", { type: "checkbox", "aria-label": `Tick ${id}`, checked: ids.has(id), change, keydown });
    boxes.push(box);
    return el("li", {}, box, content);
  }

  show();
  return { ids, item, clear, bar };
}
