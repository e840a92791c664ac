// The search box's page: what each billing job says of an impression's id.

import { card, empty, html, route } from "./dom.js";
import { ask } from "./streams.js";
import { exactText, typedForm } from "./typed.js";

export async function searchPage({ q: typed }) {
  const id = exactText(typed);
  if (!id) return card("Search", null, empty("Type an impression's id in the box above."));
  const overview = await ask("overview");
  if (overview.problem) return card("Search", null, empty(overview.problem));
  const jobs = new Set(overview.jobs.filter((job) => job.kind === "billing").map((job) => job.name));
  if (jobs.size === 0) return card("Search", null, empty("No billing job has been started, so none can explain an impression."));
  return Promise.all([...jobs].map(async (name) => {
    const answer = await ask(`jobs/${encodeURIComponent(name)}/impressions`, { key: id });
    return explanation(id, name, answer, overview.outlines[name]);
  }));
}

function explanation(id, job, { problem, summary, ...facts }, outline) {
  const title = ["Impression ", html("code", { class: "id" }, id)];
  if (problem) return card(title, `in ${job}`, html("p", { class: "error" }, problem));
  const streams = outline.stages[0].reads.map((stream) =>
    html("a", { class: "button", href: route("streams", { stream, key: typedForm(id) }) }, stream));
  return card(title, `in ${job}`,
    html("div", { class: "summary" }, summary.map((sentence) => html("p", {}, sentence))),
    html("p", { class: "links" }, html("span", { class: "dim" }, "Find records with this key in"), streams),
    html("details", {}, html("summary", {}, "As JSON"), html("pre", {}, JSON.stringify(facts, null, 2))));
}
