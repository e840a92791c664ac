# A follower that its leader could not hear kept its readers waiting for ever

**How it showed.** In `simulate minority`, one node's messages to its peers were dropped for good, while theirs arrived. Appends went on, but a read that had gone to that node never got them.

**Cause.** The follower heard heartbeats, so it took itself to be in touch. A heartbeat names no commit beyond what the follower has acknowledged, so nothing told it that it was behind.

**Fix.** A leader tells a replica that has owed an acknowledgement for two seconds what is committed. Until the replica has applied that, it ends its subscriptions and refuses new ones.

**Test.** `a_read_leaves_a_follower_that_hears_its_leader_but_is_not_heard` in `sim/tests/simulator/lasting_faults.rs`, and `simulate minority`.

**Cost.** There is one more message, twice a second to a replica that lags. Such a replica's readers move to the others. It reports itself as catching up, so its `/readyz` fails,
as `a_follower_that_is_not_heard_does_not_take_itself_for_ready` shows.
