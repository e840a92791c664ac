# A follower got no entries for three seconds after its link was back

**Found by** sweeps of `simulate links` on 2027-01-09. At d5ec315b, 4 of the 4,000 seeds from 7000000 failed: 7003124, 7003847, 7003899 and 7003959.

**How it showed.** A payment waited for up to 2.5 s beside a cut link, where 2 s are allowed. In each run the link was cut in one direction, and a task that was taken over spent over a second on its replay.
In the run that was traced, it read from a follower that heard its leader, but whose answers were lost. A relay mended that after 1.5 s, yet the follower got nothing but heartbeats for three seconds more.

**Cause.** The leader had 64 unanswered messages under way, and then narrowed the window to four, since the follower was far behind. Raft frees one place in a full window for each heartbeat that is answered,
so it took 61 heartbeats until it sent again. Any lost connection to a busy follower could do the same.

**Fix.** A window that is narrowed forgets the messages that no longer fit. It stays full, so a follower with a slow disk gets no more than one further message for each heartbeat.
A replica that copies a snapshot now reports that it is catching up. It had done so only because its leader called it overdue during those three seconds.

**Test.** `a_follower_whose_acknowledgements_were_lost_gets_entries_again_at_its_next_heartbeat`, in `crates/sim/tests/simulator/slow_clusters.rs`. Before the fix, the follower had applied 2 of 104 entries.
