// Asks for an overview every second while the page is visible, and draws the page in the address.

import { html, route, show } from "./dom.js";
import { groupsPage } from "./groups.js";
import { History } from "./history.js";
import { jobPage } from "./job.js";
import { logPage } from "./log.js";
import { pipelinePage } from "./pipeline.js";
import { searchPage } from "./search.js";
import { ask, streamsPage } from "./streams.js";
import { tasksPage } from "./tasks.js";

const PERIOD_MS = 1000;
const TITLES = { job: "Job", pipeline: "Pipeline", tasks: "Tasks", log: "Log", streams: "Streams", groups: "Groups" };
const LIVE_PAGES = { job: jobPage, pipeline: pipelinePage, tasks: tasksPage, log: logPage };
const FETCHED_PAGES = { streams: streamsPage, groups: groupsPage, search: searchPage };

const history = new History();
const part = (id) => document.getElementById(id);

function whereabouts() {
  const [name, query] = location.hash.slice(1).split("?");
  const options = Object.fromEntries(new URLSearchParams(query));
  return { page: Object.hasOwn(TITLES, name) || name === "search" ? name : "job", options };
}

function draw() {
  const { page, options } = whereabouts();
  const { jobs = [], warnings = [] } = history.now ?? {};
  const job = jobs.find((it) => it.name === options.job) ?? jobs.find((it) => it.running) ?? jobs[0];
  const link = (text, href, isCurrent) => html("a", { href, "aria-current": isCurrent }, text);
  show(part("tabs"),
    Object.entries(TITLES).map(([it, title]) => link(title, route(it, { job: options.job }), it === page)),
    jobs.length > 1 && ["job", "tasks"].includes(page) && html("span", { class: "jobs" },
      jobs.map((it) => link(it.name, route(page, { job: it.name }), it === job))));
  show(part("warnings"), warnings.map((text) => html("p", { class: "card warn" }, text)));
  if (history.now && page in LIVE_PAGES) show(part("page"), LIVE_PAGES[page](history, job, options));
}

async function navigate() {
  const [{ page, options }, address] = [whereabouts(), location.hash];
  draw();
  if (page === "search") part("search").elements.q.value = options.q ?? "";
  part("page").classList.toggle("waiting", page === "search" || page === "streams");
  if (!(page in FETCHED_PAGES)) return;
  const content = await FETCHED_PAGES[page](options);
  if (location.hash !== address) return;
  part("page").classList.remove("waiting");
  show(part("page"), content);
  if (options.explain) scrollTo(0, 0);
}

/** Goes to an address, or reads it again if it is the present one. */
function go(address) {
  if (location.hash === address) navigate();
  else location.hash = address;
}

async function poll() {
  const began = performance.now();
  try {
    if (document.hidden) return;
    const overview = await ask("overview");
    document.body.classList.toggle("stale", "problem" in overview);
    show(part("contact"), overview.problem ?? `${overview.cluster} · node ${overview.node}`);
    if (!overview.problem) history.add(overview);
    if (whereabouts().page === "groups") await navigate();
    else draw();
  } finally {
    setTimeout(poll, PERIOD_MS - (performance.now() - began));
  }
}

addEventListener("hashchange", navigate);
addEventListener("submit", (event) => {
  event.preventDefault();
  const { page, options } = event.target === part("search") ? { page: "search" } : whereabouts();
  go(route(page, { ...options, ...Object.fromEntries(new FormData(event.target)) }));
});
addEventListener("click", ({ target }) => {
  if (target.closest("a")?.getAttribute("href") === location.hash) navigate();
});
navigate();
poll();
