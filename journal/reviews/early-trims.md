# An independent review of two fixes: early trims of a loss, and manifests on a nearly full store

Neither fix was broken. Three older ways in which [retention stalled at a loss](../bugs/retention-stalls-at-a-loss.md) were found and fixed.

## [Retention](../bugs/job-starts-after-lost-records.md)

| Attack | Result |
| --- | --- |
| A model of one partition, on its first home or a later one, with slices of any count and size. Between any two calls it takes writes, losses and another leader's trims, and a tenth of the calls fail. Between rounds its leader and its retention change. | Nothing was trimmed early, neither a sound record nor a loss. That held for 3,000 seeds on the fix as it was reviewed, which CI runs, and for 300,000 with the new fixes. The code from before the reviewed fix fails it. |
| The same, followed by three rounds in peace | Sound records that were due stayed. Fixed. |
| A bisection that does not end | Each step raises its lower bound or lowers its upper one, also from a floor that is stale or has a made-up offset. The model allows a round fewer than 40 searches. |
| Size under constant load | By reading, a search by size replaces the bound that a loss or a search by age has set, so it takes effect in the same round. |
| A partition that moves during a round | By reading, a search is sent on to the next home only if nothing retained here can meet it, and what it finds there is cut off at the listing's last slice. |
| `simulate retention`, which has real shards but gives up no records | 300 fresh seeds passed with the new fixes. |
| The three cases that give up records on real processes | All held with the new fixes. |

The model answers searches by `Seek::is_met_by`, as the store does. It has no holds and no limit on a whole stream. No test has yet bisected a real shard's loss.

## [The store](../bugs/refuses-producers-before-it-reclaims.md)

| Attack | Result |
| --- | --- |
| A failure and a crash at each of the 475 disk operations that follow a trim on a nearly full store | Each reopening had every live slice, and went on to free the waste. This was a throwaway test, which takes 40 s. |
| 300 fresh seeds of the store's model, with crashes and full disks | All passed. |
| A stall | By reading, there is none. The save is the one that a round already made, a cut that is ready still goes first, and a save that finds no room is not tried again before the next round. |
| The cost | A store is nearly full from about eight ninths of its disk. From there a large manifest is no longer saved less often than a small one, and manifests do not count against the rate of rewriting. Nobody has measured that on a large store. |

## Tests that were changed

| Test | Verdict |
| --- | --- |
| The three tests of a round that moved to `controller/src/retention/round/tests.rs` | As strict. They have the same inputs and assertions, and the stub now also answers searches by size and by offset. This review made it end at the partition's last slice. |
| `known_issue_a_loss_that_is_accepted_during_a_search_by_age_is_trimmed_early` | Stricter. It became a plain test with the same assertion, and three more rounds. |
| The store's tests | One was added, and none was changed. |
