// A job as a graph, from left to right: its inputs, a column for each stage, and its outputs.
// A stage's outputs stand in the next column, below the next stage, so that no edges cross.

import { route, svg } from "./dom.js";
import { bytes, clock, count, duration, plural, rate, sum } from "./format.js";
import { stageOf } from "./history.js";

const STREAM = { width: 190, height: 34 };
const STAGE = { width: 220, height: 142 };
const [PITCH, GAP] = [340, 10];

export function graph(history, job, outline) {
  const columns = Array.from({ length: outline.stages.length + 2 }, () => []);
  const place = (column, size, name) => {
    columns[column].push({ ...size, name, x: column * PITCH + (STAGE.width - size.width) / 2 });
    return columns[column].at(-1);
  };
  const stages = outline.stages.map((stage, at) => place(at + 1, STAGE, stage.name));
  const [streams, edges] = [[], []];
  outline.stages.forEach(({ reads, writes }, at) => {
    const inputs = reads.map((name) => place(0, STREAM, name));
    const outputs = writes.map((name) => place(at + 2, STREAM, name));
    streams.push(...inputs, ...outputs);
    edges.push(...inputs.map((it) => [it, stages[at], history.now.rates.get(it.name)]));
    edges.push(...outputs.map((it) => [stages[at], it, history.now.rates.get(it.name)]));
  });
  const heightOf = (column) => sum(column.map((box) => box.height + GAP)) - GAP;
  const height = Math.max(...columns.map(heightOf));
  for (const column of columns) {
    let y = (height - heightOf(column)) / 2;
    for (const box of column) [box.y, y] = [y, y + box.height + GAP];
  }

  const tasks = Map.groupBy(history.now.tasks.filter((it) => it.job === job.name), stageOf);
  const shuffles = [...Map.groupBy(outline.shuffles, String).values()].map((same) => {
    const [from, to] = same[0].map((stage) => stages[stage]);
    const flow = sum((tasks.get(to.name) ?? []).map((task) => task.rate));
    const at = { x: (from.x + from.width + to.x) / 2, y: Math.min(middle(from), middle(to)) - 10 };
    const label = svg("text", { class: "dim middle", ...at }, plural(same.length, "shuffle"));
    return [edge([from, to, flow]), label];
  });
  const width = (columns.length - 1) * PITCH + STAGE.width;
  return svg("svg", { class: "graph", viewBox: `0 -2 ${width} ${height + 4}` },
    edges.map(edge),
    shuffles,
    streams.map((box) => stream(box, history.now.rates.get(box.name))),
    stages.map((box) => stage(box, history, job, tasks.get(box.name) ?? [])));
}

const middle = (box) => box.y + box.height / 2;
export const clip = (name, most = 15) => (name.length > most ? `${name.slice(0, most - 1)}…` : name);

export function edge([from, to, flow]) {
  const [x1, y1, x2, y2] = [from.x + from.width, middle(from), to.x, middle(to)];
  const d = `M${x1},${y1} C${(x1 + x2) / 2},${y1} ${(x1 + x2) / 2},${y2} ${x2},${y2}`;
  const width = 1 + Math.round(Math.log10(1 + (flow ?? 0))) * 0.6;
  return svg("path", { class: flow > 0 ? "edge busy" : "edge", d, "stroke-width": width });
}

export function frame({ x, y, width, height, name }, kind, href, ...content) {
  const rx = kind === "stream" ? height / 2 : 10;
  return svg("a", { class: kind, href, transform: `translate(${x} ${y})` },
    svg("title", {}, name), svg("rect", { width, height, rx }), content);
}

export function stream(box, flow) {
  return frame(box, "stream", route("streams", { stream: box.name }),
    svg("text", { x: 14, y: 22 }, clip(box.name)),
    svg("text", { class: "dim end", x: box.width - 14, y: 22 }, rate(flow)));
}

function stage(box, history, job, tasks) {
  const running = tasks.filter((task) => task.phase === "running").length;
  const total = (of) => sum(tasks.map(of));
  const timed = tasks.filter((task) => task.watermark_ms != null || task.held_by != null);
  const hasTime = timed.length > 0 && timed.every((task) => task.watermark_ms != null);
  const rows = [
    ["processing", rate(total((task) => task.rate))],
    ["lag", count(total((task) => task.lag))],
    ["latency p99", duration(history.latency(job.name, box.name, 0.99))],
    ["watermark", clock(hasTime ? Math.min(...timed.map((task) => task.watermark_ms)) : null)],
    ["state", bytes(total((task) => task.state_bytes))],
  ];
  const right = box.width - 14;
  const href = route("tasks", { job: job.name, find: `${box.name}-` });
  return frame(box, running < tasks.length ? "stage ailing" : "stage", href,
    svg("text", { class: "name", x: 14, y: 26 }, clip(box.name)),
    svg("text", { class: "dim end", x: right, y: 26 }, `${running}/${tasks.length} tasks`),
    rows.map(([label, value], row) => [
      svg("text", { class: "dim", x: 14, y: 52 + 19 * row }, label),
      svg("text", { class: "end", x: right, y: 52 + 19 * row }, value),
    ]));
}
