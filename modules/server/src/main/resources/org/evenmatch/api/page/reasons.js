// Turns the weights of a comparison into what speaks for and against a match.

import { shortened } from "./citation.js";
import { el, note, plural, points, quoted } from "./dom.js";
import { fieldLabel, isMarc, valueLabel } from "./labels.js";
import { marked, wordsIn } from "./marks.js";
import { side } from "./sheet.js";
import { sentence } from "./states.js";

const MAIN_REASONS = 4;

/** These only raise the cost of another difference, which is the one to name. */
const INCIDENTAL = ["fingerprint", "description"];

const bare = (text) => text.normalize("NFKD").toLowerCase().replace(/\p{Diacritic}/gu, "").replace(/[\s\p{P}]+/gu, " ").trim();

/** A record's values in a topic's fields, without those that an earlier field's value contains. */
function valuesOf(record, fields) {
  return [...fields].reduce((earlier, name) => {
    const values = record.fields.get(name) ?? (name === "id" ? [record.id] : []);
    const shown = isMarc(record) ? values.map((value) => valueLabel(name, value)) : values;
    return [...earlier, ...shown.filter((value) => !earlier.some((longer) => longer.includes(value)))];
  }, []);
}

function wording(label, [a, b], weight) {
  if (a.length === 0 && b.length === 0) return `no ${label} in either record`;
  if (a.length === 0 || b.length === 0) return `${label} in only one record`;
  if (weight < 0 && a.join() !== b.join()) return `different ${label}`;
  if (bare(a.join(" ")) === bare(b.join(" "))) return `same ${label}`;
  return a.some((value) => b.includes(value)) || /^(IS[BS]N|LCCN|DOI|OCLC)/.test(label) ? `shared ${label}` : `similar ${label}`;
}

/**
 * One finding for each topic, the weightiest first. Several comparisons may weigh one topic, such
 * as the title, and a weight with several causes is shared among them.
 */
export function findings(reasons, records) {
  const marc = records.every(isMarc);
  const topics = new Map();
  for (const { fields, weight } of reasons.toSorted((a, b) => Math.abs(b.weight) - Math.abs(a.weight))) {
    const telling = fields.filter((name) => !(marc && weight < 0 && INCIDENTAL.includes(name)));
    const causes = telling.length ? telling : fields;
    // The first cause takes what is left over, so that the points add up as they are shown.
    const each = Math.trunc((100 * weight) / causes.length) / 100;
    for (const name of causes) {
      const share = name === causes[0] ? weight - each * (causes.length - 1) : each;
      const label = fieldLabel(name, marc);
      const topic = topics.get(label) ?? { fields: [], weight: 0 };
      topics.set(label, { fields: new Set([...topic.fields, name]), weight: topic.weight + share });
    }
  }
  return [...topics]
    .map(([label, { fields, weight }]) => {
      const values = records.map((record) => valuesOf(record, fields));
      return { text: wording(label, values, weight), values, weight };
    })
    .filter(({ weight }) => weight !== 0)
    .sort((a, b) => Math.abs(b.weight) - Math.abs(a.weight));
}

function item({ text, values, weight }) {
  const texts = values.map((each) => each.join("; "));
  const shown = (i) => (texts[i] ? quoted(marked(shortened(texts[i], 400), wordsIn(values[1 - i]))) : el("i", {}, "none"));
  return el("li", {},
    el("p", { class: "reason" }, el("b", {}, sentence(text)), el("span", {}, (weight > 0 ? "+" : "") + points(weight))),
    texts[0] === texts[1] ? texts[0] && note(quoted(shortened(texts[0], 160))) : [0, 1].map((i) => note([side(i), shown(i)], "faint sided")));
}

export function reasonList(title, kind, found) {
  const lesser = found.slice(MAIN_REASONS);
  return el("div", { class: `reasons ${kind}` }, el("h3", {}, title),
    found.length === 0 ? note("Nothing.") : el("ul", {}, found.slice(0, MAIN_REASONS).map(item)),
    lesser.length > 0 && el("details", {}, el("summary", {}, plural(lesser.length, "lesser reason")), el("ul", {}, lesser.map(item))));
}
