# Planned moves

## The problem

Draining, restarting and upgrading should delay no charge by more than 150 ms. A crash does worse: a rack's tasks took 0.2 to 0.5 s to
commit again, because they must be noticed, placed and restored. And SIGTERM was a crash.

## What was chosen

**A task** already moved by way of a standby: its next worker restores while the old one runs, and only then fences. So the pause is one
fence and the last few markers. What was missing was every other reason to move. Stopping and upgrading now use the same path, in
`controller/moves.rs`. They do not wait for the two calm seconds that balancing waits for.

At most eight tasks warm up on one worker, since they take turns with its running ones. Eight was a guess, and was not raced.

**That a worker is leaving** is said in its beats, and not kept in the catalog. The other way was to have it drain itself. But that mark
would outlive the process, and the next one could not tell it from an operator's. The controller, not the worker, says when it may go,
because only the controller knows that nobody else could take the tasks. Otherwise a whole cluster's shutdown would wait for timeouts.

**A log node** uses the handover that a leader with a slow disk already had. It then stays for 200 ms to tell clients where to go.

**`tagline wait`** exists because `/readyz` was not enough. A returning replica is "in sync" once it has what its peers had *when it
asked*. If the next node stops then, commits wait for the rest of that catching up. So `wait` looks twice, 200 ms apart, and wants every
replica to have reached what the best had the first time.

## What the benchmark showed

[The figures](../docs/benchmarks.md#planned-changes). Moves of tasks met the target at the first try, with 28 to 79 ms. One later run had 158.

Log nodes at 2,000,000 events/s missed it badly: 389 to 2,949 ms. Three guesses, on the quiet machine at `291caf4`:

| guess | test | result |
| --- | --- | --- |
| Handovers fail, and end in elections | The nodes' logs | Wrong. In that run one took 120 ms, during the worst stall, and the rest about 10 or less. |
| Copying a shard at 600 MB/s crowds out the load | A limit of 150 MB/s | No use as it stands. A leader still lost its place, and the run ended before the drain did, so it gave no latencies. |
| The nodes share one disk, and the load nearly fills it | The same changes with the data in memory | 109, 45 and 139 ms. |

So the disk is the cause, here. A new replica writes its copy and then the live load too. While one node is down, every commit needs
*both* of the others' syncs, so no stall is hidden. Which writes of a starting node cause its stall was not found. This is not cured.

We hoped that a store that writes less would help. At `5fb21d3` it still missed: 169 ms to restart the nodes, 1,524 to add one and 467 to drain one.
Adding a shard and moving partitions onto it, straight after those, took one charge 2,736 ms. It had cost 38 at most at a tenth of the rate, by itself.
The disk is the suspect there too, but that was not tested. The changes took until second 131, so at this rate they need `--seconds 150`.
A run with the default had ended too soon to give figures.

## What was wrong at first

- `wait` returned 0.3 s after a node was added, before the controller had heard it. The benchmark then charged that node's copying to
  the next change. The controller now says whether it has anything left to place.
- A worker that listened on one address for its metrics was no longer known to be on its node's machine, so its tasks lost their place
  beside their leaders. Writing the deployment script showed it.
