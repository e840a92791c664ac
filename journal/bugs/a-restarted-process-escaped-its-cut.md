# In chaos runs, a restarted process's first connections could escape a partition

**How it showed.** By reading. No run is known to have been affected.

**Cause.** The proxy looks up a connection's process once. A restarted process was made known only after it had been spawned, so a connection that it made first counted as a client's for good.

**Fix.** `Network::start_member` holds the list of members while the process is spawned, so no lookup falls in between.

**Test.** `a_call_that_a_member_makes_as_it_starts_is_cut_like_its_others`, in `crates/testbed/src/chaos/network.rs`.

**Cost.** None. Only the testbed changed.
