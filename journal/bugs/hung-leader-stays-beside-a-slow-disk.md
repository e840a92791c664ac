# A leader whose syncs hung led on beside a slow disk

**Found by** the independent test of the log on 2027-01-08. Its case is `hung-leader-stays-beside-a-slow-disk`.

**How it showed.** With one follower's syncs at 1 s, nothing was acknowledged for 44 s.

**Cause.** A node had to be 30 times slower than a peer that was slow itself.

**Fix.** A sync that has run for 2 s counts as soon as it has taken twice as long as the peers' do. Disks that hang together stay level, so none of those gives way. If no peer is fast, the hang must last 10 s: without that, `nothing_moves_when_all_disks_are_slow_or_two_of_three` found a node sick for 2.2 s against its peers' 0.8.

**Test.** `a_node_whose_syncs_hang_gives_way_beside_a_slow_disk_but_not_beside_one_that_hangs_too`.

**What remains.** With both peers' syncs at 1 s, the hung node led on for 12 to 27 s in six runs on a busy machine, in `hung-leader-stays-while-all-its-peers-are-slow`. In two shorter runs, acknowledgements resumed after 3.3 and 4.3 s although it still led.
