// Tasks: as squares on their workers, and as a table.

import { badge, card, empty, field, html, route, table } from "./dom.js";
import { bytes, clock, count, plural, rate, sum } from "./format.js";
import { stageOf } from "./history.js";

/** How long a task that was taken over stands out. */
const MOVED_MS = 15_000;
const MAX_ROWS = 500;
const MOODS = { running: "good", failed: "bad", stalled: "bad" };

const phaseOf = (task) => (task.stalled ? "stalled" : task.phase);

export function racks(now, job) {
  const tasks = now.tasks.filter((task) => task.job === job?.name);
  const stages = [...new Set(tasks.map(stageOf))];
  const square = (task) => {
    const settled = now.at_ms - task.moved_ms < MOVED_MS ? "moved" : "";
    const isStuck = task.stalled || task.phase === "failed";
    const look = isStuck ? "failed" : task.phase === "running" ? settled : "starting";
    return html("a", {
      class: `task colour-${(stages.indexOf(stageOf(task)) + 2) % 6} ${look}`,
      href: route("tasks", { job: task.job, find: task.name }),
      title: `${task.name}: ${phaseOf(task)}, instance ${task.instance}`,
    });
  };
  const owned = Map.groupBy(tasks, (task) => task.worker);
  const worker = ({ id, up, address }) => {
    const own = owned.get(id) ?? [];
    const standbys = tasks.filter((task) => task.standbys.includes(id)).length;
    const load = [plural(own.length, "task"), standbys && `${standbys} standing by`,
      rate(sum(own.map((task) => task.rate)))];
    return html("div", { class: up ? "worker" : "worker down" },
      html("h4", { title: address }, `worker ${id}`,
        up ? html("small", {}, load.filter(Boolean).join(" · ")) : badge("bad", "down")),
      html("div", { class: "squares" }, own.map(square)));
  };
  const workers = now.nodes.filter((node) => node.role === "worker");
  if (workers.length === 0) return empty("No worker has joined yet.");
  const columns = [...Map.groupBy(workers, (it) => it.rack)].sort(([a], [b]) => a.localeCompare(b));
  const key = (look, name) => html("li", {}, html("i", { class: `task ${look}` }), name);
  return [
    html("div", { class: "racks" }, columns.map(([rack, members]) =>
      html("div", {}, html("h3", {}, rack), members.map(worker)))),
    html("ul", { class: "key" },
      stages.map((name, at) => key(`colour-${(at + 2) % 6}`, name)),
      key("moved", "just taken over"), key("starting", "restoring"), key("failed", "failed or stalled")),
  ];
}

const ORDERS = {
  task: () => 0,
  lag: (a, b) => b.lag - a.lag,
  rate: (a, b) => b.rate - a.rate,
  state: (a, b) => b.state_bytes - a.state_bytes,
  watermark: (a, b) => (a.watermark_ms ?? 0) - (b.watermark_ms ?? 0),
};

export function tasksPage({ now }, job, options) {
  const { find = "", order } = options;
  const rack = new Map(now.nodes.map((node) => [node.id, node.rack]));
  const all = now.tasks.filter((task) => task.job === job?.name);
  const words = (task) => `${task.name} ${task.worker} ${rack.get(task.worker)} ${phaseOf(task)}`;
  const found = all.filter((task) => words(task).includes(find));
  const byOrder = Object.hasOwn(ORDERS, order) ? ORDERS[order] : ORDERS.task;
  found.sort((a, b) => (phaseOf(a) === "running") - (phaseOf(b) === "running") || byOrder(a, b));
  const sorter = (by) => html("a", { href: route("tasks", { ...options, order: by }) }, by,
    order === by && " ▾");
  const columns = [
    [sorter("task"), (it) => it.name],
    ["phase", (it) => badge(MOODS[phaseOf(it)] ?? "warn", phaseOf(it))],
    ["worker", (it) => it.worker ?? "–"],
    ["rack", (it) => rack.get(it.worker) ?? "–"],
    ["standbys", (it) => it.standbys.join(", ") || "–"],
    ["shard", (it) => it.shard, "number"],
    ["instance", (it) => it.instance, "number"],
    [sorter("rate"), (it) => rate(it.rate), "number"],
    [sorter("lag"), (it) => count(it.lag), "number"],
    [sorter("state"), (it) => bytes(it.state_bytes), "number"],
    [sorter("watermark"), (it) => clock(it.watermark_ms), "number"],
    ["held by", (it) => it.error ? html("span", { class: "error" }, it.error) : it.held_by],
  ];
  const shown = found.slice(0, MAX_ROWS);
  return card("Tasks", `${shown.length} of ${all.length}`,
    html("form", { id: "find" }, field("Task, worker, rack or phase", "find", find, "search"),
      html("button", {}, "Find")),
    table(columns, shown));
}
