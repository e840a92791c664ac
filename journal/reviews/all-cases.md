# All the cases, on the last build

This is a model's review. Of the 156 cases in `tests/cases`, 153 ended as they should on a release build of `c60047d0`, and all 30 acceptance cases held. None showed a loss or a wrong answer.
The runs found two faults in the product, one of which is still open, and two scripts that were wrong.

| build | cases | outcome |
| --- | --- | --- |
| `c0fbbbb8` | `tests/cases`, stopped after 143 | 138 held, and the known issue showed as it must. Two were broken, and two set no scene. |
| `c60047d0` | all 156, with the two scripts mended | 152 held, and the known issue showed. One was broken, one set no scene, and one ran out of time. The last two were stopped in their second try. |
| `c60047d0` | the acceptance cases, twice | 30 of 30 each time |
| `c60047d0` with a small fix to SQL and the fix to eviction | the acceptance cases | 30 of 30 |

The machine has 32 cores, and other work kept its load between 60 and 190. The runs on `c60047d0` had the lowest priority, and their folders were in memory.
Of `tests/cases`, only the one that found the fault in eviction was run on its fix.

## Faults in the product

**Topics are created ever more slowly as they grow in number. This is open.** `a-catalog-cannot-be-made-to-outgrow-its-record` creates 112,000 topics, and did not end in its 900 s. So its promise was not checked on real processes.
Side by side, this build created 32,000 topics in 160 s, and the last release 72,000 in 157 s. At about 25,000 topics they made 140 and 500 a second.
In a node's profile, half of the samples were in the cleaner's thread. While no stream has ever been compacted, it goes through all streams at each change of the catalog (`has_work`, in `crates/compaction/src/driver.rs`),
and holds the catalog's lock meanwhile. No build without that scan was tried, so it may not be the whole cause.
After this review, the cleaner was changed to look at most once a second. The case then held, in 388 s on a quieter machine. The rate was not compared with the release's again.

**A worker outgrew its memory on a backlog of large batches. This is [fixed](../bugs/large-batches-starve-eviction.md).** `one-hot-impression-id-kills-every-worker` was broken on `c0fbbbb8`.
It held on `c60047d0`, which has the same fault: the case reaches it only if its producer runs fast enough to fill large batches. With the fix it held in three runs of three, and the fix has a test that does not depend on timing.

## Scripts that were wrong

**`job-reads-a-compacted-input`** wanted fewer than 120,000 records left for 60,000 keys, and found 120,389. The default ratio is one of bytes, and a probe showed that it lets about 121,000 of these records stay.
The scene also failed in four probes of seven: a pass leaves out the last second's records, and those are then too few to start another. The case now sets `max.compaction.lag.ms`, with the same assertions, and held in ten runs of ten.
A draft that wanted exactly 60,000 failed, since a job holds on to the last batch that it has read.

**`hung-shard-holds-up-other-fetches`** expected node 2 to take a lead from node 4, which the present placement of replicas gives to node 1. It now follows that, and held in ten runs of ten.

## Cases that were starved of processors

Both failed at the lowest priority, and held in one run each at a higher one. That fits starvation, but does not prove it. Neither was run on a quiet machine.

- **`wide-producers-freeze-every-node`** twice set no scene. In a probe of that step, a leader took 0.6 s over a request and lost its lead. The third try was broken: the other producer waited 8.1 s where 5 are allowed, and the fleet stored 20,325 records a second where 24,000 are needed.
  At the higher priority those were 0.8 s and 43,890, and beside it the last release had 0.9 s and 38,325.
- **`refuses-producers-before-it-reclaims`** needs six cores, and set no scene in three tries on the first build and one on the second. Its load fell 90 s behind and gave up. In the try that was watched, a node had used under half of its quota.
  At the higher priority the load ended well, and most nodes were full at none of 227 looks.
