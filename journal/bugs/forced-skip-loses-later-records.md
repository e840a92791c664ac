# A skip could lose more than it said

`tagline shard skip` gives up a committed entry that no replica can decode. It loses acknowledged records only if some replica had a good copy, applied it, and has gone.
That takes two faults among three replicas: the only follower that had the entry got a bad copy, and then the leader was lost.

## Without `--force` (fixed)

**How it showed.** By reading. The command demanded `--force` only for a replica that did not answer. If the leader came back on an empty or old disk, it answered, and was not past the entry.
The skip then went ahead, and `status` said that the entry's appends had never been acknowledged.

**Fix.** Every replica must have stopped at that very entry, or the command demands `--force`. `status` says the same, and names the disk to put back.

**Test.** `a_node_that_answers_from_an_empty_disk_does_not_show_that_nothing_was_acknowledged`.

**Cost, and what remains.** A replica that merely lags now calls for `--force` too. One on an old disk that is then sent the bad entry by a peer stops there like the others, and nothing shows that it once applied it.

## With `--force` (open)

**How it shows.** A halted follower goes on acknowledging entries, so the leader commits and answers later ones. After the skip these are applied to a state that lacks the skipped entry.
An idempotent producer or a writer that had a record in it now has a gap, and all its later records are refused, although they were acknowledged. The command and the guide spoke only of the one entry. They now say this.

**Why the skip cannot keep them.** A verdict is reached when an entry is applied, and is not stored. Take two runs whose later entries are the same. In one the lost entry held a producer's batch 1, and its batch 2 was acknowledged.
In the other it held something else, and batch 2 was refused as out of order. The replicas that are left hold the same bytes in both, unless the damage happens to spare what tells them apart. To store batch 2 would make a refused record appear, and out of its order.

**What was tried.** If a leader answers only once a majority has *applied* an entry, nothing from the bad one on is ever acknowledged. [A trial of that](diverged-replica-serves.md) prevented this loss, and was not kept.
Followers could instead check an entry's checksum before they acknowledge it, and have it sent again. That costs a second checksum and no round trip, and has not been built.

**Test.** `known_issue_a_forced_skip_loses_records_that_were_numbered_after_those_of_its_entry` in `crates/log/tests/cluster/skips.rs`.
