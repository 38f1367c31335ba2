// One or two records as they were catalogued: a row for each MARC tag, or for each field of a table.

import { el, note, quoted } from "./dom.js";
import { isMarc, tagLabel } from "./labels.js";
import { marked, wordsIn } from "./marks.js";

const SIDES = ["A", "B"];
export const side = (index) => el("span", { class: "side" }, SIDES[index]);

/** A record's lines by their tag or field. A field's value looks like a MARC control field. */
function linesOf(record, marc) {
  if (marc) return Map.groupBy(record.marc, (line) => line.tag);
  const shown = [...record.fields].filter(([name]) => name !== "fingerprint" || !isMarc(record));
  return new Map(shown.map(([name, values]) => [name, values.map((text) => ({ indicators: "", text, subfields: [] }))]));
}

const textsOf = (lines) => lines.flatMap((line) => [line, ...line.subfields]).map((part) => part.text);

function cell(lines, known, marc) {
  if (lines.length === 0) return el("td", { class: "faint" }, "none");
  return el("td", {}, lines.map((line) => el("p", { class: marc && line.text !== "" && "coded" },
    line.indicators && el("span", { class: "indicators" }, `${line.indicators.replaceAll(" ", "_")} `),
    line.text && quoted(marked(line.text, known)),
    line.subfields.map(({ code, text }) => [el("span", { class: "code" }, `$${code}\u00a0`), quoted(marked(text, known)), " "]))));
}

export function sheet(records, differencesOnly = false) {
  const marc = records.every((record) => record.marc);
  const sides = records.map((record) => linesOf(record, marc));
  const paired = records.length === 2;
  const names = [...new Set(sides.flatMap((lines) => [...lines.keys()]))];
  if (paired) names.sort((a, b) => (b === "LDR") - (a === "LDR") || a.localeCompare(b));

  function row(name) {
    const lines = sides.map((each) => each.get(name) ?? []);
    const differs = paired && JSON.stringify(lines[0]).normalize() !== JSON.stringify(lines[1]).normalize();
    const known = (i) => wordsIn(differs ? textsOf(lines[1 - i]) : []);
    return (differs || !differencesOnly) && el("tr", { class: paired && (differs ? "differs" : "same") },
      el("th", { scope: "row" }, marc ? [el("code", {}, name), " ", tagLabel(name)] : name.replaceAll("_", " "),
        paired && el("span", { class: "finding" }, differs ? " differs" : " same in both")),
      lines.map((each, i) => cell(each, known(i), marc)));
  }

  const rows = names.map(row).filter(Boolean);
  return [
    !marc && records.some(isMarc) && note("A MARC original is missing, so these are the stored fields. Loading the source again gives the original."),
    records.some((record) => record.cut) && note("A record is too long to show whole. “evenmatch records” writes all of it.", "warn"),
    rows.length === 0 ? note(paired ? "The records do not differ." : "The record has no fields.")
      : el("table", { class: `sheet ${paired ? "paired" : ""}` },
        paired && el("tr", { class: "heads" }, el("th", { scope: "col" }, "Field"),
          records.map((record, i) => el("th", { scope: "col" }, side(i), el("code", {}, quoted(record.id))))),
        rows),
  ];
}
