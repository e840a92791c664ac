# A node with a slow network loses its work

**Decision.** Nodes time the round trip to their peers on the messages that they exchange anyway (`node/src/health/round_trips.rs`). One whose quickest round trips take 25 ms on most of its links,
and three times its peers', gives up its leads and tasks. Slow syncs on a machine that its host starves more than others are put down to the host.

## The problem

A node was relieved for slow syncs, lost packets and [pauses](paused-machines.md). A link that only queued had none of those. In the simulator, a node whose messages were delayed by 30 or 120 ms kept its lead
for the 40 s that the test waits. A click crosses a leader's link four times or more.

## What to measure

| option | verdict |
| --- | --- |
| The latency of commits | It also rises with a slow follower or a hot key, and [failed before](starved-machines.md#the-symptom). A node that leads nothing has none. |
| TCP's smoothed round trip | It misses the queue in the sender's socket and anything behind a proxy. Delayed acknowledgements add up to 40 ms on a quiet link. |
| Pings | They cost packets, which is what small machines lack. |
| **Each end tells the other how late its messages seem** | Built. Messages carry a wall clock already, and the clocks' offset cancels in the sum. It costs about five bytes and no packet, and it goes on while the node only follows. |

Only the quickest message of each 100 ms counts, as in CoDel. So a pause or a burst moves nothing, which matters on a loaded test machine too. As with loss, the worse half of a node's links are left out,
so that the peers of a slow node are not blamed. A follower that hears only its leader, and slowly, asks the other follower for an echo.

A node that writes 64 MiB/s or more waits six seconds and not 0.8, since its queue may be a burst of its own. A distant site looks the same as a slow link, and is treated the same: its nodes only follow.
`tagline wait` would then never have returned, so it no longer waits for such a node to lead.

In the simulator the lead now moves within 2 s, and commits are back under 10 ms. Nothing moves when two nodes of three, or all, are slow.

At first at most a quarter of the nodes could be relieved, as for pauses. On 48 separate machines, one whose packets were delayed by 40 ms for 25 s then kept its leads. Thirteen were sick already for their hosts' sake,
which is the likely cause. So the limit is now that for lost packets: most peers must be well. On twelve machines, the same delay was then found in about a second, and the node was well again 10 s after its end.

## Slow syncs on busy hosts

[On separate machines](at-full-size.md), hosts withheld a median of 19% of the cores, and 50% from the worst. The rule for starvation asks for thirty times the peers' share once theirs is over a tenth, so it never fired.
The rule for disks did: 22 times in 190 s on twelve machines, and 101 times in five minutes on 48. A node that led nothing seemed well, and got its leads back after at most 32 s. The worst machine did that five times in 130 s,
and lost them again after 3 to 6 s each time. Its tasks stayed for 15 s of each spell, and `status` blamed its disk.

Now such a node blames its host if that withholds 15 points more than the median peer's. Its tasks then leave with its leads, and it stays away for up to 90 s. This relieves no node that was not relieved before. Its gain was not measured apart, and nodes on such hosts still come and go for their disks.

## What is left

A slow link to clients or workers alone is not noticed, and a machine with only a worker is not judged by its links.
