# An independent review of a successor's first trim, and of the short wait for silent peers

Neither fix was broken, and neither was changed. With both in place, 2,500 fresh seeds each of `state`, `job` and `growth` passed (500 from 77100000, and 2,000 from 77200000).

## [A successor trims at its first marker](../bugs/short-lives-never-trim-the-changelog.md)

| Attack | Result |
| --- | --- |
| Forty short lives in a row, with state that is fetched on demand, caches that fail, zombies that wake, standbys that freeze or take over, upgrades, moves between shards, and sometimes `history` | The output was right in all of 300 seeds. Trims often overtook a reader, which started again. CI runs four seeds (`state/short_lives.rs`), and fails if the trim goes 2,000 bytes too far. |
| A restore from a backup at every third step of a takeover, from its start until after its first markers | The output was right each time (`restores/first_trims.rs`). That test fails if the trim does not wait for a saved marker. |
| Sealed indexes, and blocks that are still in the log | By reading, the point is the one that the same instance's first sweep could already send. A fetch that finds its block trimmed fails, and is never taken for an empty block. |
| A sweep that is cut short, or a trim that arrives late | By reading, the trim needs no hold before it, and a shard ignores one that is below its trim point. |
| A moved task | The trim names the home of its marker. The first test moves tasks at any point of a life. |
| `job state` and `job explain` | By reading only. A read that is overtaken begins again, and one that began too late says that the position is not retained. `job state` checks that with the code that a takeover uses. |
| An upgrade or rollback that changes `history` | By reading only. Saved trims wait by the new value. A shorter value now takes effect at the first marker, so a rollback within a second or two no longer saves the older markers. State does not depend on them. |

## [A copy waits only briefly for a silent peer](../bugs/needed-copy-is-slow.md)

Each scene ran with the fix and without it. Only the one-way cuts were kept as a test, in `lagging.rs`.

| Attack | Result |
| --- | --- |
| All 64 ways to cut the links between the copy and three followers, in either direction or both | Every copy ended, within 3.7 s either way. With reads of 1.5 s, the longest took 115 s with the fix and 168 s without. |
| Latencies of 0.1 to 1.5 s each way | With all peers alive, the times differed by at most half a second. With two dead, the fix was always faster. |
| Latencies of 3 and 3.9 s each way on every link | The replica had not caught up after ten minutes, with the fix or without it. It turned out that the shard [elects no leader](../bugs/shard-elects-no-leader-over-slow-links.md) then, which is a known issue. |
| Reads of 0.6 to 7 s on every peer, with or without two dead peers and a fifth of all messages lost | Every copy ended. The fix was as fast or faster in 14 scenes, and up to 12% slower in two with reads of 7 s. |
| One follower as the only source, over a link that takes 0.2 to 8 s for a page | The times were equal, and no page crossed the link twice. If its pages were lost for the first 20 s, the copy ended 8.5 s later with the fix. Pages that take longer than the 30 s for which a wait is prolonged were not tried. |

Reading found one cost that the bug's page lacked, and now has: the probe makes the live connection wait for an answer, so a slow peer's connections can be dialled afresh sooner.

## Tests that were changed

The five tests of `control/halts.rs` and `control/stalls.rs` passed five times in five on a busy machine. No limit, workload or seed was changed.

| Change | Verdict |
| --- | --- |
| `plant_nonsense` gives every node the newest log | As strict. The assertion that went, "there was no election", was about the setup and not the product. All three nodes must still halt at the entry and give the advice. |
| The line in the log is waited for | As strict. The same text must appear, and nothing promises that it comes before the status. |
| `confirmed` asks again if the catalog came too late | As strict about stalls. The first view that has the catalog and is confirmed must be right, and any other error still fails at once. It does now excuse a late catalog, or `job show` saying that the controller does not answer, until the usual deadline. Both are refusals, and these tests do not measure how soon an answer comes. |
| The idle job's status must have the catalog | As strict. It waits only for the catalog, and not for the expected lags, so the first view that shows tasks is the one judged. |
