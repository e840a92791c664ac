// Kafka's consumer groups, and how far each is behind in each stream.

import { badge, card, empty, html, route, table } from "./dom.js";
import { count, plural } from "./format.js";
import { ask } from "./streams.js";

export async function groupsPage() {
  const { groups, silent_shards: silent, problem } = await ask("groups");
  if (problem) return card("Consumer groups", null, empty(problem));
  const rows = groups.flatMap((group) => {
    const streams = Object.entries(group.lag).map(([stream, lag]) => ({ ...group, stream, lag }));
    return streams.length > 0 ? streams : [{ ...group, lag: null }];
  });
  const columns = [
    ["group", (it) => it.name],
    ["state", (it) => (it.members > 0 ? badge("good", plural(it.members, "member")) : badge("note", "empty"))],
    ["stream", ({ stream }) => stream && html("a", { href: route("streams", { stream }) }, stream)],
    ["lag", (it) => count(it.lag), "number"],
  ];
  const note = silent.length > 0 && `without those of shard ${silent.join(", ")}, which did not answer`;
  return card("Consumer groups", note, rows.length > 0 ? table(columns, rows) : empty("There are no groups."));
}
