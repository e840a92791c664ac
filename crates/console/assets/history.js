// What follows from one overview after another: rates, latencies, and what has happened.

import { plural, sum } from "./format.js";

const SPAN_MS = 120_000;
const MAX_EVENTS = 100;

export const stageOf = (task) => task.name.replace(/-\d+$/, "");
const idOf = (task) => `${task.job}/${task.name}`;
const addUp = (rows) => (rows[0] ?? []).map((_, bucket) => sum(rows.map((row) => row[bucket])));

export class History {
  /** The last overview. Its tasks, shards and nodes have gained their rates. */
  now = null;
  /** For each overview of the last span, what the charts need. */
  samples = [];
  /** Newest first. */
  events = [];

  add(now) {
    const before = this.now ?? { ...now, tasks: [], shards: [], nodes: [], jobs: [], records: {} };
    if (this.now && now.at_ms <= before.at_ms) return;
    const seconds = (now.at_ms - before.at_ms) / 1000;
    const rate = (value, old) =>
      value != null && old != null && value >= old ? (value - old) / seconds : null;

    for (const [shard, old] of pair(now.shards, before.shards, (it) => it.id)) {
      shard.rate = old?.records ? rate(shard.records, old.records) : null;
      shard.byte_rate = old?.bytes ? rate(shard.bytes, old.bytes) : null;
      if (old && old.leader !== shard.leader) this.#noteLeader(now, shard);
    }
    for (const [node, old] of pair(now.nodes, before.nodes, (it) => it.id)) {
      node.write_rate = old?.up ? rate(node.written_bytes, old.written_bytes) : null;
      if (old && (old.up !== node.up || old.pid !== node.pid)) this.#noteProcess(now, node, old);
    }
    for (const [job, old] of pair(now.jobs, before.jobs, (it) => it.name)) {
      job.advanced_ms = old?.watermark_ms === job.watermark_ms ? old.advanced_ms : now.at_ms;
    }
    const tasks = pair(now.tasks, before.tasks, idOf);
    tasks.forEach(([task, old]) => follow(task, old, now.at_ms));
    this.#noteTakeovers(now, tasks);
    const streams = Object.entries(now.records);
    now.rates = new Map(streams.map(([name, end]) => [name, rate(end, before.records[name])]));

    this.now = now;
    this.samples = this.samples.filter((it) => it.at_ms >= now.at_ms - SPAN_MS);
    this.samples.push({ at_ms: now.at_ms, rates: now.rates, stages: sampleStages(now.tasks) });
  }

  /** A quantile of a stage's latency over some samples, by interpolation within its bucket. */
  latency(job, stage, quantile, samples = this.samples.slice(-10)) {
    const rows = samples.map((it) => it.stages.get(`${job}/${stage}`)?.latencies);
    const [counts, bounds] = [addUp(rows.filter(Boolean)), this.now.latency_bounds_ms];
    let rank = quantile * sum(counts);
    for (const [bucket, count] of counts.entries()) {
      const [low, high] = [bounds[bucket - 1] ?? 0, bounds[bucket] ?? bounds.at(-1)];
      if (count > 0 && rank <= count) return low + ((high - low) * rank) / count;
      rank -= count;
    }
    return null;
  }

  #note({ at_ms }, kind, text) {
    this.events = [{ at_ms, kind, text }, ...this.events].slice(0, MAX_EVENTS);
  }

  #noteLeader(now, { id, leader }) {
    if (leader == null) this.#note(now, "bad", `Shard ${id} has no leader`);
    else this.#note(now, "note", `Node ${leader} now leads shard ${id}`);
  }

  #noteProcess(now, node, old) {
    const name = `${node.role === "log" ? "Node" : "Worker"} ${node.id}`;
    if (!node.up) this.#note(now, "bad", `${name} is down`);
    else this.#note(now, "good", `${name} ${old.pid === node.pid ? "is back" : "has restarted"}`);
  }

  #noteTakeovers(now, tasks) {
    const moves = tasks.filter(([task, old]) => old?.ran && task.ran.instance > old.ran.instance);
    for (const group of Map.groupBy(moves, ([it, old]) => `${it.job} ${old.ran.worker}`).values()) {
      const [[{ job, name }, { ran }]] = group;
      const heirs = [...new Set(group.map(([task]) => task.worker))];
      const what = `${group.length === 1 ? name : plural(group.length, "task")} of ${job}`;
      const who = heirs.length === 1 ? `Worker ${heirs[0]}` : plural(heirs.length, "worker");
      const isHome = heirs.every((heir) => heir === ran.worker);
      const deed = isHome ? `restarted ${what}` : `took over ${what} from worker ${ran.worker}`;
      this.#note(now, "takeover", `${who} ${deed}`);
    }
  }
}

function pair(items, earlier, idOf) {
  const known = new Map(earlier.map((it) => [idOf(it), it]));
  return items.map((it) => [it, known.get(idOf(it))]);
}

/** Workers count once a second by their own clocks, so an overview may have nothing new. */
function follow(task, old, at_ms) {
  const isCounted = (it) => it?.phase === "running" && it.counted_at_ms > 0;
  const isSame = isCounted(task) && isCounted(old) && old.instance === task.instance;
  const seconds = isSame ? (task.counted_at_ms - old.counted_at_ms) / 1000 : null;
  task.rate = seconds > 0 ? (task.records - old.records) / seconds : isSame ? old.rate : null;
  // All of a new instance's markers are fresh, and the first are those that the takeover delayed.
  const { instance, latencies: { counts } } = task;
  const seen = old?.seen?.instance === instance ? old.seen.counts : [];
  task.fresh = counts.map((n, at) => (isCounted(task) && old?.seen ? n - (seen[at] ?? 0) : 0));
  task.seen = isCounted(task) ? { instance, counts } : old?.seen;
  task.ran = task.instance > 0 ? { instance: task.instance, worker: task.worker } : old?.ran;
  task.moved_ms = old?.ran && task.ran.instance > old.ran.instance ? at_ms : old?.moved_ms;
}

function sampleStages(tasks) {
  const stages = [...Map.groupBy(tasks, (task) => `${task.job}/${stageOf(task)}`)];
  const sample = (tasks) =>
    ({ lag: sum(tasks.map((it) => it.lag)), latencies: addUp(tasks.map((it) => it.fresh)) });
  return new Map(stages.map(([stage, tasks]) => [stage, sample(tasks)]));
}
