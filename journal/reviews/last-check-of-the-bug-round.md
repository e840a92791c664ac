# The last check of the bug round

This is a model's review. Everything ran on a release build of `c6d0ce7e`, side by side, at a load of up to about 100 on 32 cores.

## Cases

Of the 145 scripts that first showed the round's bugs, 144 held. `one-slow-clock-sets-a-new-shards-time` set no scene, and neither did its copy in `tests/cases`, which races with `shard add`.

In `tests/cases`, 378 held. `young-state-fills-the-disk-for-good` failed as is expected. `silent-clicks-fill-the-disk` and `silent-clicks-partition-locks-out-its-producers` were broken.
They have their young state back, so they probably meet the same bug. CI runs neither.

## Fresh seeds

75,550 ran over all subjects, where 100,000 were wanted. These failed, and none was traced. Seed 85602181972079 also lacked output when its run ended.

- room: seed 111555966468099 FAILED Progress: waited 30s for producers to be served after the trims
- room: seed 111555966468133 FAILED Progress: waited 30s for the cluster to recover
- rescale: seed 85602181972079 FAILED Progress: waited 30s for the rescale to end
- rescale: seed 85602181972014 FAILED Progress: waited 30s for the rescale to end
- restore: seed 15618613314027 FAILED Progress: waited 30s for the cluster to recover
