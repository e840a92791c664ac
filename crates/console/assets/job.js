// The first page: one job at a glance.

import { chart } from "./chart.js";
import { card, empty, html } from "./dom.js";
import { clock, count, duration, moment, rate, sum } from "./format.js";
import { graph } from "./graph.js";
import { racks } from "./tasks.js";

/** A watermark that stands still for this long is pointed out. */
const STUCK_MS = 10_000;

export function jobPage(history, job) {
  const { now, samples } = history;
  const placement = html("div", { class: "split" },
    card("Tasks by rack and worker", null, racks(now, job)), eventCard(history));
  if (!job) {
    const advice = ["No job yet. Try ", html("code", {}, "tagline job start billing"), "."];
    return [card("Jobs", null, empty(advice)), placement];
  }
  const outline = now.outlines[job.name] ?? { stages: [], shuffles: [] };
  const flow = (side) => ({ rates }) => {
    const flows = [...new Set(outline.stages.flatMap((it) => it[side]))].map((it) => rates.get(it));
    return flows.some((it) => it == null) ? null : sum(flows);
  };
  const throughput = [
    { name: "records in", colour: 0, value: flow("reads") },
    { name: "records out", colour: 1, value: flow("writes") },
  ];
  const latencies = outline.stages.flatMap(({ name }, at) => [0.5, 0.99].map((quantile) => ({
    name: `${name} p${quantile * 100}`,
    colour: at + 2,
    faint: quantile === 0.5,
    value: (sample) => history.latency(job.name, name, quantile, [sample]),
  })));
  const lags = outline.stages.map(({ name }, at) =>
    ({ name, colour: at + 2, value: (sample) => sample.stages.get(`${job.name}/${name}`)?.lag }));
  const isShown = ([name]) => name !== "plan" || !("sql" in job.params);
  const params = Object.entries(job.params).filter(isShown).map((it) => it.join("=")).join("  ");

  return [
    html("div", { class: "tiles" },
      tile("Records in", rate(flow("reads")(now)), `${rate(flow("writes")(now))} out`),
      lagTile(job),
      taskTile(job),
      timeTile(now, job)),
    card(job.name, params, outline.stages.length > 0 && graph(history, job, outline)),
    html("div", { class: "thirds" },
      card("Throughput", null, chart(samples, throughput, rate)),
      card("Latency", "input logged → its output logged", chart(samples, latencies, duration)),
      card("Lag", "records", chart(samples, lags, count))),
    placement,
  ];
}

function tile(label, value, note, mood = "") {
  return html("div", { class: `card tile ${mood}` },
    html("span", {}, label), html("strong", {}, value), html("span", {}, note));
}

function lagTile({ lag, tasks_stalled, tasks_unconfirmed, waiting_ms }) {
  if (tasks_stalled > 0) {
    return tile("Lag", count(lag), `stalled: no commit for ${duration(waiting_ms)}`, "warn");
  }
  if (tasks_unconfirmed > 0) {
    return tile("Lag", count(lag), "unconfirmed: it may be more", "warn");
  }
  return tile("Lag", count(lag), "records yet to be processed");
}

function taskTile(job) {
  if (!job.running) return tile("Tasks", "stopped", "it keeps its state and input", "warn");
  const mood = job.tasks_running < job.tasks ? "warn" : "";
  const standbys = job.standbys === 1 ? "1 standby each" : `${job.standbys || "no"} standbys`;
  return tile("Tasks running", `${job.tasks_running} / ${job.tasks}`, standbys, mood);
}

function timeTile(now, { watermark_ms, held_by, advanced_ms }) {
  if (held_by == null) return tile("Event time", "–", "nothing waits for it", "wide");
  const stood = now.at_ms - advanced_ms;
  const isStuck = watermark_ms == null || stood >= STUCK_MS;
  const isToday = Math.abs(now.at_ms - watermark_ms) < 86_400_000;
  const time = isToday ? `${clock(watermark_ms)} UTC` : moment(watermark_ms);
  const behind = `${duration(now.at_ms - watermark_ms)} behind`;
  const pace = isStuck ? `still for ${duration(stood)}` : behind;
  const value = watermark_ms == null ? "waiting" : [time, html("small", {}, pace)];
  const note = [isStuck ? "Windows are held back by " : "The slowest is ", html("b", {}, held_by)];
  return tile("Event time", value, note, isStuck ? "wide warn" : "wide");
}

export function eventCard({ events }) {
  const lines = events.map(({ at_ms, kind, text }) =>
    html("li", { class: kind }, html("time", {}, clock(at_ms)), html("span", {}, text)));
  const quiet = empty("No takeovers or elections since this page was opened.");
  return card("Events", null, lines.length ? html("ol", { class: "events" }, lines) : quiet);
}
