# A slower rescale, which was not io_uring's fault

**Decision.** The new tasks of a rescale read their parents' changelogs from all followers, as they did in 0.5.0. Only standbys read from the next leader. The write path is unchanged.

## The problem

In [the run of all cases](reviews/all-cases-for-format-22.md), `rescale-of-a-busy-job-never-ends` took 40 to 45 s, against 21 to 29 s with `--io-uring=false` and 20 to 24 s on 0.5.0. We feared that io_uring had slowed all heavy writes.

**That was wrong.** Most of those runs kept their folders on tmpfs, where a node submits nothing to its ring and the option changes no write. The machine was overloaded, and its load decided the times.
In four more runs there, the busiest node's threads waited 76 to 81 s for a core, and ran for about 30 s.

These runs alternated on 32 idle cores, with release builds and ext4. The cores waited under 0.1 s for their host in each. Bytes are counted from the start of the rescale to its end.

| build | seconds | GiB that each node read, in the first run | MiB that a node wrote, in that run |
| --- | --- | --- | --- |
| 0.5.0 | 10, 9, 9 | 8.0, 2.9, 2.8 | 490 |
| `2c866353` | 14, 13, 19 | 11.5, 3.5, 0.0 | 660 |
| the same, with `--io-uring=false` | 15, 17, 16 | 12.0, 4.4, 0.5 | 680 |

So io_uring makes no difference, and all three write 45 to 50 MiB a second. But the rescale had become about half as long again, and in every run one node served almost nothing.

## The cause

When standbys were [put beside the next leader](detecting-once.md#standbys), every read of a changelog that has no end was sent to that node. A rescale's new tasks make such reads too, so all 64 went to one follower.
A node serves such replays at no more than 600 MiB a second, and the changelog grows meanwhile, so a slower copy also has more to copy.

Now a reader is told whether it reads its task's own changelog or a parent's, and so is the fetch of indexes. The test is `new_tasks_share_the_followers_and_standbys_read_from_the_next_leader`.

## What is not known

**The fix has not been timed on an idle machine**, so we have not shown that this cause explains all of the difference. At a load of over 200 on 32 cores, the case did not end within its 60 s with the fix, without it, or on 0.5.0.
All three nodes served reads in each of those runs, also without the fix, so they show nothing either way.

At a load of about 60, it held once on each build. The load was falling and the builds differ, so only the spread of the reads can be compared.

| build | seconds | GiB that each node read |
| --- | --- | --- |
| with the fix, lightly optimised | 25 | 13.0, 6.1, 4.1 |
| without it, a release build | 24 | 17.3, 4.3, 0.7 |
| 0.5.0, lightly optimised | 21 | 11.2, 4.6, 2.6 |

Each new task still reads its parent's whole changelog, and keeps only its own keys. One read for all the new tasks of a worker would cut the bytes here by a factor of 32. It was not tried.
