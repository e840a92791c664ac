// How jobs and sinks feed each other, from left to right. Each box stands to the right of all that feed it.

import { card, empty, html, route, svg } from "./dom.js";
import { count, sum } from "./format.js";
import { clip, edge, frame, stream } from "./graph.js";

const STREAM = { width: 190, height: 34 };
const JOB = { width: 190, height: 70 };
/** An edge that passes a column has a place in it, so that it runs through no box. */
const PASSAGE = { width: 190, height: 4 };
const [PITCH, GAP] = [250, 12];

export function pipelinePage({ now }) {
  // During a rescale, a job's old tasks are listed first under the same name.
  const jobs = [...new Map(now.jobs.map((job) => [job.name, job])).values()];
  if (jobs.length === 0) return card("Pipeline", null, empty("No job or sink has been started."));
  const boxes = connect(jobs, now.outlines);
  const { columns, links } = arrange(boxes);
  const heightOf = (column) => sum(column.map((box) => box.height + GAP)) - GAP;
  const [width, height] = [(columns.length - 1) * PITCH + JOB.width, Math.max(...columns.map(heightOf))];
  columns.forEach((column, at) => {
    const pull = (box) => sum(box.above.map((it) => it.y ?? 0)) / box.above.length || 0;
    let y = (height - heightOf(column)) / 2;
    if (at > 0) column.sort((a, b) => pull(a) - pull(b));
    for (const box of column) [box.x, box.y, y] = [at * PITCH, y, y + box.height + GAP];
  });
  // It shrinks to fit the page as long as it stays legible, and then scrolls.
  const shown = Math.min(width, Math.max(document.getElementById("page").clientWidth - 36, 0.7 * width));
  const drawing = svg("svg", { class: "graph pipeline", viewBox: `-2 -2 ${width + 4} ${height + 4}`, width: shown },
    links.map(([from, to, name]) => edge([from, to, now.rates.get(name)])),
    boxes.map((box) => (box.job ? jobBox(box, now.sinks.includes(box.name)) : stream(box, now.rates.get(box.name)))));
  return card("Pipeline", "streams, and the jobs and sinks that read and write them", html("div", { class: "scroll" }, drawing));
}

/** A box for each job and each stream, with the boxes that feed it. */
function connect(jobs, outlines) {
  const streams = new Map();
  const streamBox = (name) => {
    if (!streams.has(name)) streams.set(name, { ...STREAM, name, sources: [] });
    return streams.get(name);
  };
  const boxes = jobs.map((job) => {
    const used = (side) => [...new Set(outlines[job.name]?.stages.flatMap((it) => it[side]))].map(streamBox);
    const box = { ...JOB, name: job.name, job, sources: used("reads") };
    used("writes").forEach((output) => output.sources.push(box));
    return box;
  });
  return [...streams.values(), ...boxes];
}

/** The boxes by columns, and the edges between neighbouring columns, each with its stream's name. */
function arrange(boxes) {
  const columnOf = (box) => {
    // Jobs can feed each other in a circle, which is cut where it is first met.
    if (box.column === undefined) {
      box.column = -1;
      box.column = Math.max(-1, ...box.sources.map(columnOf)) + 1;
    }
    return box.column;
  };
  boxes.forEach(columnOf);
  for (const input of boxes.filter((box) => !box.job && box.sources.length === 0)) {
    input.column = Math.min(...boxes.filter((it) => it.sources.includes(input)).map((it) => it.column)) - 1;
  }
  const [columns, links] = [Array.from({ length: Math.max(...boxes.map(columnOf)) + 1 }, () => []), []];
  for (const box of boxes) {
    columns[box.column].push(box);
    box.above = box.sources.map((source) => {
      const name = box.job ? source.name : box.name;
      let last = source;
      for (let column = source.column + 1; column < box.column; column++) {
        const passage = { ...PASSAGE, above: [last] };
        columns[column].push(passage);
        links.push([last, passage, name], [leftEnd(passage), rightEnd(passage), name]);
        last = passage;
      }
      links.push([last, box, name]);
      return last;
    });
  }
  return { columns, links };
}

// These follow their passage, which has no position yet.
const leftEnd = (passage) => Object.create(passage, { width: { value: 0 } });
const rightEnd = (passage) => Object.create(passage, { x: { get: () => passage.x + passage.width } });

function jobBox(box, isSink) {
  const { name, kind, running, tasks, tasks_running, tasks_stalled, lag } = box.job;
  const isAiling = !running || tasks_running < tasks || tasks_stalled > 0;
  const right = box.width - 14;
  return frame(box, isAiling ? "stage ailing" : "stage", route("job", { job: name }),
    svg("text", { class: "name", x: 14, y: 24 }, clip(name, 19)),
    svg("text", { class: "dim", x: 14, y: 42 }, clip(isSink ? `${kind} sink` : `${kind} job`, 22)),
    svg("text", { class: "dim", x: 14, y: 60 }, running ? `${tasks_running}/${tasks} tasks` : "stopped"),
    svg("text", { class: "dim end", x: right, y: 60 }, `lag ${count(lag)}`));
}
