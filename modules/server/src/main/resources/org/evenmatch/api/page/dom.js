// Builds the page. Text only ever becomes text nodes, so no record can become markup.

export function el(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node.addEventListener(name, value);
    else if (value != null && value !== false) node.setAttribute(name, value === true ? "" : value);
  }
  for (const child of children.flat(Infinity)) {
    if (child != null && child !== false) node.append(child);
  }
  return node;
}

export const card = (title, ...children) => el("section", {}, el("h2", {}, title), children);
export const note = (text, kind = "faint") => el("p", { class: kind }, text);
export const link = (href, ...children) => el("a", { href }, children);
export const badge = (text, kind = "") => el("span", { class: `badge ${kind}` }, text);
export const button = (text, click, attributes = {}) => el("button", { type: "button", click, ...attributes }, text);
/** Users' text, whose direction must not spill into its neighbours. */
export const quoted = (...text) => el("bdi", {}, text);
export const state = (name) => el("span", { class: name }, name);

export function wide(section) {
  section.classList.add("wide");
  return section;
}

/** Each figure is a label, a value and perhaps a class. */
export function figures(...all) {
  const figure = ([label, value, kind = ""]) =>
    el("div", {}, el("span", {}, label), el("b", { class: kind }, value));
  return el("div", { class: "figures" }, all.filter(Boolean).map(figure));
}

/** A column whose heading starts with ">" holds numbers. On a narrow screen, each row is a block. */
export function table(headings, rows) {
  const kind = (column) => ({ class: headings[column].startsWith(">") ? "number" : "" });
  const labels = headings.map((text) => text.replace(">", ""));
  const cell = (content, column) => el("td", { ...kind(column), "data-label": labels[column] }, content);
  return el("table", { class: "list" },
    el("tr", {}, labels.map((text, column) => el("th", { ...kind(column), scope: "col" }, text))),
    rows.map((row) => el("tr", {}, row.map(cell))));
}

export const count = (number) => number.toLocaleString("en-US");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const moment = (time) => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
export const points = (score) => score.toLocaleString("en-US", { maximumFractionDigits: 6 }).replace("-", "−");
export const short = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

export function bytes(size) {
  const unit = Math.min(5, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${(size / 1024 ** unit).toFixed(unit ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][unit]}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${Number(seconds.toPrecision(3))} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const keyText = (key) =>
  key.fields.map((field, i) => `${field} = ${JSON.stringify(key.values[i])}`).join(", ") || "a key of an earlier release";
