import { varied } from "./address.js";
import { decisionForm } from "./decide.js";
import { decisionLine } from "./decisions.js";
import { card, el, note } from "./dom.js";
import { sheet } from "./sheet.js";
import { standingOn } from "./standing.js";
import { verdict } from "./verdict.js";

const ACTIONS = [["together", "Keep together"], ["apart", "Keep apart"], ["forget", "Forget the decision"]];

/** Two records: the verdict, the user's decision, and both records side by side. */
export async function compareView(dataset, query, { publication }) {
  const ids = [query.get("a") ?? "", query.get("b") ?? ""];
  const pair = { id_l: ids[0], id_r: ids[1] };
  const [records, judged, decided] = await Promise.all([dataset.wholeRecords(ids), dataset.get("published/comparison", pair), decision(dataset, ids, pair, publication)]);
  return [verdict(dataset, records, judged), decided, sideBySide(dataset, records, query)];
}

async function decision(dataset, ids, pair, publication) {
  const form = decisionForm(dataset, ACTIONS, () => ids, async (sent) => ({ publication, replaces: await standing.seen(sent) }),
    (saved) => standing.refresh(saved));
  const standing = await standingOn(dataset, pair, (decisions) => {
    // It keeps its place, so that no button moves.
    form.querySelector("[value=forget]").disabled = decisions.length === 0;
    return [decisions.length === 0 && note("Nobody has decided on these two records."),
      decisions.map((each) => decisionLine(each)),
      decisions.some((each) => each.count_l + each.count_r > 2) && note("Forgetting takes back the whole split, for all its records.")];
  });
  return card("Your decision", standing.lines, form, note("“Keep together” joins the whole entities of both records."));
}

function sideBySide(dataset, records, query) {
  const body = el("div", {});
  const only = el("input", { type: "checkbox", checked: query.has("differences"), change });
  const show = () => body.replaceChildren(el("div", {}, sheet(records, only.checked)));

  // The address changes in place, so that a half-written decision stays.
  function change() {
    history.replaceState(history.state, "", varied({ differences: only.checked }));
    show();
  }

  show();
  return el("section", {},
    el("div", { class: "spread" }, el("h2", {}, "As catalogued"), el("label", { class: "check" }, only, "Only differences")),
    body);
}
