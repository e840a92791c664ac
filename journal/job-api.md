# The job API: owned events, one graph a task

## The problem

`billing` must use only the public API and still take about 2.5 µs an event at most (2 million a second on five cores), with no
allocation for each event. The API must also be pleasant for someone who cares about none of that.

## The options

1. **Borrowed events.** A decoder returns `Bid<'a>`, pointing into the batch. A stream's type is then a family of types, and every
   `map` needs a closure that is generic over a lifetime in both its argument and its result, which Rust does not infer. We dropped
   this on paper and did not build it.
2. **Two layers**: a borrowed, low-level one for `billing`, and a friendly one for everyone else. Then the main job would show
   nothing about the API that people use.
3. **Owned events, with short strings kept inline.** An id is at most 64 bytes, so `ArrayString<64>` makes every event a plain value.
   Anyone else can use `String`.

We built the third. Its price is copying 100 to 250 bytes between operators. In a profile of the workers at 1,000,000 events/s on 400
tasks, all of `memmove`, whatever it was for, was 4.5%. The top entries were cache misses in state: 12.6% for finding a window's
counter, 4.9% for taking expired impressions out of the index, 2.9% for looking one up. The workers used 2.5 to 2.9 cores in the
seconds in which they had that rate. (The machine was busy with other work: a load average of about 100 on 32 cores.)

## One graph for each task

The job's function runs again in every task, as in Timely Dataflow, and the task keeps the operators of its own stage. So closures
need not be `Send` or `Clone`, operators own their state, and an event is pushed through to its outputs by plain calls. That gives two
things cheaply: a commit can fall between any two events, and a panic can be pinned on one record.

A stage is all that lies the same number of shuffles from the sources. So one `join` task reads bids, impressions, clicks and budgets
of its partition with a single read, which keeps them in the log's order while it catches up, and counts them all in one table. Separate
tasks for bids would have meant two sets of partial rows each minute, and no way to run with fewer than three tasks.

A task with several partitions has a copy of the graph for each. Sharing one would make its watermark the least of theirs, and then an
empty partition would hold up another's `no_impression` rows, which the contract does not allow.

## What the contract taught us

- Holding an impression only until the `clicks` watermark passes is not enough. It expires; a late click comes and waits, because
  `impressions` lags; the same impression is sent again, matches, and is charged twice. It is held until both watermarks have passed.
- A derived `Deserialize` is wrong for rule 7: it accepts a JSON array as a struct, and rejects a heartbeat with a mistyped `cpc`.
  `billing` picks out the raw text of the fields that it wants, and judges each when it needs it.
- A late event is shuffled at once, not with the next window. Otherwise an event that is late in its own partition, but logged long
  before the window closes everywhere, would miss the one row that rule 5 promises.
