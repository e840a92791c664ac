# Bulk input in tasks

A task reads the input that only feeds windows through a feed of its own. It lets that input gather for up to 500 ms, and processes it in
short turns when no task on the thread has anything else to do.

## The problem

Seven in ten of billing's events are bids, which nobody needs for a minute. They shared one ordered feed with clicks, so every slice of
bids woke its task, and a click waited for the bids before it. A task has 9,000 counters and a thread has dozens of tasks, so a few dozen
bids at a time found little in the cache: `Agenda::entry` and `Slots::key` were 12% of the workers' samples. The counters that they
changed then rode in the next click's marker.

## The design

- **The feed follows from the graph, and the waiting from the priority.** A cursor is one stamp for all the tags of a feed, so to move an
  input to another feed would skip records. The feed is therefore part of a release's shape. `Source::priority` only decides whether the
  feed may wait, and an upgrade may change it.
- **Slices gather in the session.** The first one sets an alarm. The task hears of the others only if they come to 192 KiB, which keeps
  the read within its window, so the node goes on pushing from memory.
- **The wait ends when a window should close.** A fixed wait would add to the latency of every job that has nothing but windows. The task
  knows how far its watermark is from a window's end, and assumes that event time keeps pace with the clock. If it does not, results are
  at most 500 ms later than they were.
- **One turn of 512 events, then the network.** A thread that always has urgent work still gives a turn each millisecond, and eight once a
  task has waited a second. A task that is catching up keeps its bulk input within a minute of the rest, since each minute is another
  open window in memory.
- **A large batch ends with a marker of its own**, so no click waits while a thousand counters are encoded.

Impressions are still counted as they come. They share a cursor with the join, so counts that were not committed with it could only be
restored from a second cursor and a second decoding of every impression.
