// The stream browser: a page of one partition's records, a search by key and time, and the marker behind an output.

import { card, empty, field, html, route, table } from "./dom.js";
import { moment, offsets, plural } from "./format.js";
import { millis } from "./typed.js";

const TIME_FORM = "2027-01-08 09:30";

/** The server's answer, or what is wrong as `problem`. */
export async function ask(path, options = {}) {
  try {
    // Without any user and password in the page's address, which `fetch` would refuse.
    const base = location.origin + location.pathname;
    const url = new URL(`api/${path}?${new URLSearchParams(options)}`, base);
    const response = await fetch(url, { signal: AbortSignal.timeout(12_000) });
    return response.ok ? await response.json() : { problem: await response.text() };
  } catch {
    return { problem: "This node does not answer." };
  }
}

export async function streamsPage(options) {
  const streams = await ask("streams");
  if (streams.problem || streams.length === 0) {
    return card("Streams", null, empty(streams.problem ?? "There are no streams yet."));
  }
  const stream = streams.find((it) => it.name === options.stream) ?? streams[0];
  const links = streams.map(({ name, partitions }) =>
    html("a", { href: route("streams", { stream: name }), "aria-current": name === stream.name },
      name, html("small", {}, partitions)));
  const isSearch = options.key || options.from || options.until;
  return html("div", { class: "browser" },
    html("nav", { class: "card" }, links),
    html("div", {}, await (isSearch ? findings : partitionPage)(stream, options)));
}

async function partitionPage(stream, options) {
  const place = { stream: stream.name, partition: options.partition || 0 };
  const [page, marker] = await Promise.all([
    ask("records", options.offset ? { ...place, offset: options.offset } : place),
    options.explain && ask("explain", { ...place, offset: options.explain }),
  ]);
  const kept = page.end > page.start ? `offsets ${offsets(page.start, page.end)}` : "empty";
  const note = `${plural(stream.partitions, "partition")}; partition ${place.partition}: ${kept}`;
  return [
    html("div", {}, marker && explanation(options.explain, marker)),
    card(stream.name, !page.problem && note,
      searchForm(stream, {}),
      controls(place, options.offset, page),
      page.problem ? empty(page.problem) : records(stream, place, page)),
  ];
}

function searchForm({ name }, { key, from, until }) {
  return html("form", { id: JSON.stringify([name, key, from, until]) },
    html("input", { type: "hidden", name: "stream", value: name }),
    html("input", { type: "hidden", name: "next" }),
    field("Key", "key", key),
    field("Time from", "from", from, "text", "YYYY-MM-DD HH:MM"),
    field("until", "until", until, "text", "YYYY-MM-DD HH:MM"),
    html("button", {}, "Find"),
    html("small", {}, "in all partitions; times are UTC"));
}

/** One request's worth of a search. */
async function findings(stream, { key, from, until, next }) {
  const [searched, offset] = (next || "0,0").split(",");
  const wish = { stream: stream.name, searched, offset, ...(key && { key: key.trim() }) };
  let problem;
  for (const [name, typed] of [["from_ms", from], ["until_ms", until]].filter((it) => it[1]?.trim())) {
    wish[name] = millis(typed);
    if (Number.isNaN(wish[name])) problem = `"${typed}" is no time. Write it like ${TIME_FORM}, or as seconds or milliseconds since 1970.`;
  }
  const found = problem ? { problem } : await ask("find", wish);
  const form = searchForm(stream, { key, from, until });
  if (found.problem) return [html("div"), card(stream.name, null, form, empty(found.problem))];
  const all = plural(found.partitions, "partition");
  const note = found.next ? `${found.next[0]} of ${all} searched` : `${all} searched`;
  const context = ({ partition, offset }) =>
    html("a", { href: route("streams", { stream: stream.name, partition, offset }) }, offset);
  const columns = [["partition", (it) => it.partition, "number"], ["offset", context, "number"],
    ["timestamp", (it) => moment(it.timestamp_ms), "dim"], ...CONTENTS];
  const nothing = found.next ? "Nothing found so far." : next ? "No further records match." : "No record that is kept matches.";
  const href = route("streams", { stream: stream.name, key, from, until, next: found.next });
  return [html("div"), card(stream.name, note, form,
    found.records.length ? table(columns, found.records) : empty(nothing),
    found.next && html("p", { class: "links" }, html("a", { class: "button", href }, "Search on")))];
}

const text = (value) => value ?? html("i", {}, "null");
const CONTENTS = [["key", (it) => text(it.key), "content key"], ["value", (it) => text(it.value), "content value"]];

function controls(place, offset, { start = 0, end = 0, older = 0, records = [] }) {
  const newer = records.length ? records.at(-1).offset + 1 : end;
  const go = (label, offset) =>
    html("a", { class: "button", href: route("streams", { ...place, offset }) }, label);
  // Its id makes it a new form whenever the place changes, so that it shows that place.
  return html("form", { id: `${place.stream}/${place.partition}/${offset}` },
    html("input", { type: "hidden", name: "stream", value: place.stream }),
    html("input", { type: "hidden", name: "explain" }),
    field("Partition", "partition", place.partition, "number"),
    field("From offset", "offset", offset, "number"),
    html("button", {}, "Read"),
    html("span", { class: "pager" }, go("Oldest", start), go("Older", older),
      go("Newer", newer), go("Latest", null)));
}

function records(stream, place, page) {
  if (page.records.length === 0) return empty("No records here.");
  const explain = ({ offset }) => {
    const href = route("streams", { ...place, offset: page.records[0].offset, explain: offset });
    return html("a", { href }, "explain");
  };
  return table([
    ["offset", (it) => it.offset, "number"],
    ["logged", (it) => moment(it.logged_ms), "dim"],
    ...CONTENTS,
    ...(stream.is_output ? [["", explain]] : []),
  ], page.records);
}

function explanation(offset, marker) {
  const title = `The marker that committed offset ${offset}`;
  if (marker.problem) return card(title, null, empty(marker.problem));
  const columns = [
    ["having read", (it) => it.input],
    ["partition", (it) => it.partition ?? "–", "number"],
    ["shard", (it) => it.shard, "number"],
    ["offsets", (it) => offsets(it.from, it.to), "number"],
  ];
  const { task, job, instance, position, output, inputs, complete } = marker;
  return card(title, null,
    html("p", {}, "Task ", html("b", {}, task), ` of ${job}, instance ${instance}, wrote `,
      `${offsets(...output)} at position `, html("code", {}, position), ".",
      !complete && " The markers before it are trimmed, so it may have read more than this."),
    table(columns, inputs));
}
