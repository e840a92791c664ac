# The distinct values of a large key made large commits

**Found by** the independent test of SQL, by reading.

**Cause.** Each value is stored with its key, and a pane was sent on only once it had over a hundred values. With the largest key that is allowed, one commit could have been near 200 MB.

**Fix.** A pane with a large key is sent on that much sooner, and at once rather than at the end of the turn. A session counts its copies of the key towards a full commit. The key is still stored with each value, which a rescale needs. That is linear, since each such value came in a row that had the key too.

**Test.** `distinct_values_of_a_large_key_are_stored_in_small_commits`.
