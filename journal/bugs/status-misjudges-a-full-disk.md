# `status` misjudges a full disk

**Found by** tests of billing on uneven disks, of transactions, and of a storm of unmatched clicks.

**How it showed.** `status` said that producers were refused when one node of three was full, and the other two took every record. It said nothing when the room that is kept for open transactions refused them.
When rows of `unbilled` had filled the disks, it did not say which stream's retention to shorten.

**Cause.** The warning followed from one flag of the node's store, which knows nothing of shards, transactions or streams.

**Fix.** `metadata/src/status/full_disks.rs` says that producers are refused only if the node leads a shard, or one of its shards has no majority that is up and has room.
A node takes its shards' staged batches off the room that it reports, and from format 23 on says when only those make it full. While any disk is full, a further warning names the largest stream, if that has an eighth of what the disk holds.

**Tests.** `a_full_disk_stops_producers_only_if_it_leads_or_no_majority_has_room`, `a_node_says_that_it_is_full_once_open_transactions_keep_its_room`, and the case `status-names-what-fills-a-disk`.

**Cost.** While a disk is full, `status` asks the log about every partition.

**What is left.** `when-full=shorten` cannot end a stop that rows of `unbilled` cause. They are acknowledged output, which only their stream's retention may remove.
