// The log: its nodes and their disks, and where each shard's replicas are.

import { badge, card, table } from "./dom.js";
import { bytes, count, rate } from "./format.js";
import { eventCard } from "./job.js";

const perSecond = (value) => (value == null ? "–" : `${bytes(value)}/s`);

export function logPage(history) {
  const { now } = history;
  const nodes = now.nodes.filter((node) => node.role === "log");
  const nodeColumns = [
    ["node", (it) => it.id],
    ["state", (it) => [condition(it), it.id === now.controller && badge("note", "controller")]],
    ["address", (it) => it.address],
    ["rack", (it) => it.rack],
    ["leads", (it) => now.shards.filter((shard) => shard.leader === it.id).length, "number"],
    ["writing", (it) => perSecond(it.write_rate), "number"],
    ["on disk", (it) => (it.up ? bytes(it.disk_bytes) : "–"), "number"],
  ];
  const shardColumns = [
    ["shard", (it) => (it.id === 0 ? "0 (control)" : it.id)],
    ...nodes.map(({ id }) => [`node ${id}`, (shard) => replica(shard, id)]),
    ["term", (it) => it.term, "number"],
    ["appends", (it) => rate(it.rate), "number"],
    ["volume", (it) => perSecond(it.byte_rate), "number"],
    ["zombies refused", (it) => count(it.fenced_appends), "number"],
  ];
  return [
    card("Log nodes", null, table(nodeColumns, nodes)),
    card("Shards", null, table(shardColumns, now.shards)),
    eventCard(history),
  ];
}

function condition(node) {
  if (!node.up) return badge("bad", "down");
  return node.disk_full ? badge("bad", "disk full") : badge("good", "up");
}

function replica(shard, node) {
  if (shard.leader === node) return badge("leader", "leader");
  if (shard.in_sync.includes(node)) return badge("good", "in sync");
  if (shard.replicas.includes(node)) return badge("bad", "out of sync");
  return shard.wanted.includes(node) && badge("warn", "joining");
}
