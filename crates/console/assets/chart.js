// A line chart of the time that the page has been open, up to the history's span.

import { html, svg } from "./dom.js";
import { clock } from "./format.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [420, 150, 52, 8, 20];
const LEAST_SPAN_MS = 30_000;

/** Each series has a `name`, a `colour` by number, a `value` for each sample, and may be `faint`. */
export function chart(samples, series, format) {
  const lines = series.map((it) => {
    const points = samples.map((sample) => [sample.at_ms, it.value(sample)]);
    return { ...it, points: points.filter(([, value]) => value != null) };
  });
  const top = roundUp(Math.max(1, ...lines.flatMap((it) => it.points.map(([, value]) => value))));
  const end = samples.at(-1).at_ms;
  const span = Math.max(LEAST_SPAN_MS, end - samples[0].at_ms);
  const x = (at_ms) => (WIDTH - ((end - at_ms) / span) * (WIDTH - LEFT)).toFixed(1);
  const y = (value) => (HEIGHT - BOTTOM - (value / top) * (HEIGHT - BOTTOM - TOP)).toFixed(1);
  const style = (it) => `colour-${it.colour % 6}${it.faint ? " faint" : ""}`;

  const grid = [0, top / 2, top].map((value) => [
    svg("line", { class: "rule", x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { class: "end", x: LEFT - 6, y: y(value), dy: 4 }, format(value)),
  ]);
  const times = [
    svg("text", { x: LEFT, y: HEIGHT - 3 }, clock(end - span)),
    svg("text", { class: "end", x: WIDTH, y: HEIGHT - 3 }, clock(end)),
  ];
  const curves = lines.map((it) => {
    const points = it.points.map(([at_ms, value]) => `${x(at_ms)},${y(value)}`).join(" ");
    return svg("polyline", { class: style(it), points });
  });
  const legend = lines.map((it) =>
    html("li", { class: style(it) }, it.name, html("b", {}, format(it.points.at(-1)?.[1]))));
  return [
    svg("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}` }, grid, times, curves),
    html("ul", { class: "legend" }, legend),
  ];
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((steps) => steps * unit >= value);
}
