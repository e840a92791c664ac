# Storage: one stream, checksummed pages, and tables by tag

Every figure here was taken on the 32-core machine **while it was busy with other work** (load average 50 to 120), on ext4 without
a journal. Read them as upper bounds, and trust only comparisons whose sides ran at the same moment.
`crates/store/examples/store_bench.rs` is the store alone; `tagline bench log` is the whole node.

## The problem

One disk does about 10,000 small syncs or 880 MB a second, for all shards of three nodes. Kafka batches live ten seconds,
changelogs minutes, shuffle slices a moment, and they arrive mixed, even within one record. A tag must be cheap to read, cheap to
trim, and never served wrong.

## The shape

`crates/store/src/lib.rs` has the picture. These choices were made by argument, not by a race.

| choice | instead of | why |
| --- | --- | --- |
| One stream for the node | A file for each shard or tag | One sync covers everything. A record with 1,000 tags is one write. |
| Checksums on fixed pages | On frames, or on slices | A frame's checksum means reading the frame to serve 100 bytes. A slice's must be computed by the thread that indexes. A page's is computed by the writing thread, needs no place in the index, and lies where no payload can forge it. It is keyed by the file's name, so renaming a file voids all that it held. |
| Each group commit starts a page | Filling pages | No write touches synced data, so a torn write harms nothing acknowledged. The price is padding: 1,000 lone records a second took 3.4 MB/s. Rewriting takes it back (34 MB became 2). |
| One kind of table, whose items point into segments or into itself | Index files, and separate rewritten files | Filing the tail, emptying a segment, grouping by tag, merging and salvaging are one piece of code, `table_compaction.rs`. |
| Only outlines of sections in memory | Each table's directory | One outline covers up to 256 blocks. Opening reads no table. |
| Two manifests, overwritten in turn | Write and rename | It survives a flipped bit, and needs no room on a full disk, which is when a trim most needs saving. |
| Reads pin nothing | Counting references to files | A reused file fails its checksums, and the read is planned again. |

A slice is moved when its segments are under half live and 15 s old, or when it is small and far from its neighbours. A table is
rewritten when under a quarter live (half, after ten minutes), so a changelog is moved about once; a test holds
it to 1.25 times. Rewriting is synced every megabyte and gets 64 MiB/s beside a busy stream, 192 beside a quiet one.

Page checksums at first depended only on a file's name, and names start again after a wipe. The audit gave a node its own manifests from before a wipe. It
took the newer files for the ones that they described, and served a silent hole. So each folder now draws a salt, and such files count as damaged.
Files from before and after a *rollback* shared that salt, so [each opening now draws one too](bugs/files-from-undone-history.md).

The audit also saw a leader with a failing disk skip 17 records. A repair that ended closed every gap in its range, even one that had opened since, in
the slices that it had just imported. Now each gap is closed only by its own repair.

Both holes were silent, although a tag's offsets are dense. So a replica now checks the offsets in each page that it reads for a reader or a peer, and
treats a hole as damage (`node/src/replica/read/store_reads.rs`). It cannot see one at the very start or end of a page.

A repair imports its whole range, and a rewrite used to report one range for each block, from its first lost slice to its last. All that lay between was
then on the disk twice, and each copy was multiplied again by the next damage. After three spells of failing reads, a partition of 24 MiB took 412 MiB on
its leader and 35 on the others. Now a range ends once a page's worth of slices has been read intact. That alone still copied 83 slices for 50 lost in a
store test: repaired slices make blocks with holes, and a range spanned what other tables held. So it also ends where offsets jump.

The same three spells, each ended by a kill, now left 69 MiB. Six spells in which every third read failed left 29 MiB with kills and 25 without (one run
of each, on a busy machine). We did not drop repeats while rewriting: the copies lie in different tables, whose outlines cannot show that they overlap.
So nothing is dropped, and the few repeats that are still made stay until they are trimmed. They come from small slices between two losses, from a
damaged index, whose whole range is copied, and from a restart during a repair, which starts it again.

When space is short, an eighth of waste is enough for either. At first it took half even then, and the audit found that deleting one of four streams that
had been written together freed nothing on a full disk. To take any waste at all would write a whole table for each small trim.

## Torn or damaged

A batch is written only after the one before it is synced, and each page is labelled with its batch. So any later label proves that
a hole is damage. Each batch starts with a roll call of every shard's ballot and log end, which says what the hole held. An empty batch
follows 50 ms of quiet, to vouch for the last real one. After damage, *all* shards go back to the batch before it and are told how far
they had come: a state that the node really had is easier to trust than one stitched around a hole, and peers resend the rest.

## Fresh files: buffered, warmed or direct

A profile of `billing` at full rate put 48% of the nodes' CPU in the kernel, zeroing new pages for the page cache, mostly on the
thread that writes the stream. This virtual machine is slow to touch memory for the first time.

A bare loop of write and `fdatasync`, the modes taking turns:

| p50 ms / CPU ms a MB | 1 MiB | 128 KiB | 16 KiB |
| --- | --- | --- | --- |
| buffered, fresh file | 1.12 / 0.51 | 0.23 / 0.64 | 0.17 / 3.6 |
| buffered, fresh, dropping old pages | 1.03 / 0.53 | 0.22 / 0.74 | 0.17 / 4.1 |
| buffered, after `fallocate` | 0.95 / 0.39 | 0.23 / 0.66 | 0.17 / 4.5 |
| buffered, reused file | 0.56 / 0.23 | 0.25 / 0.70 | 0.18 / 5.0 |
| `O_DIRECT`, fresh file | 0.86 / 0.18 | 0.19 / 0.35 | 0.16 / 3.5 |
| `O_DIRECT`, reused file | 0.58 / 0.12 | 0.24 / 0.53 | 0.15 / 4.3 |

The store, offered 1,000,000 slices a second for 20 s, the three side by side, three times:

| | slices/s | append to synced, p50 | p99 | writing thread's CPU | reading a tag at once |
| --- | --- | --- | --- | --- | --- |
| buffered | 1,000,000 | 2.8-5.2 ms | 92-188 ms | 3.7-5.1 s | 54-154 ms |
| **buffered, next file warmed** | 1,000,000 | 2.1-3.8 ms | **16-25 ms** | 2.7-3.3 s | 48-125 ms |
| `O_DIRECT`, no cache of our own | 554,000-628,000 | 2.5-10.8 ms | 3.2-7.4 s | 0.8-1.3 s | 608-708 ms |

Warming allocates the next file and *reads* it on another thread, which fills the cache and writes nothing (`preallocate.rs`). It moves the
cost rather than saving it, and only until trimming starts to supply files for reuse. Direct writes are cheapest, but then everything
that reads recent data goes to the disk, and the stream stalled behind the background work. A cache of our own would have to cover the
15 s and more before a rewrite, gigabytes of the same slow first touches. We did not build it, so the last row is not the best that
`O_DIRECT` could do. The same race through `tagline bench log` gave p99s from 61 to 934 ms in no order, and decided nothing.

Small batches on new pages are followed by 256 KiB of zeros. That rests on earlier measurements (0.15 against 0.44 ms); the loop above shows no
such gain for small writes here. A stream that fills a segment a second now does without, and tables are written over old files too:
[planned-moves.md](planned-moves.md#tracing-the-stalls) says why.

## Figures

| | |
| --- | --- |
| 3 stores on one disk, each 1,000,000 slices/s of 100 bytes in 1,000 tags, 12 s | held; append to synced p50 2.1 ms, p99 16-23 ms; 168 MB of memory for all three |
| 3 stores, each 1,000 lone records a second | p50 0.54-0.57 ms, p99 7-8 ms |
| 85,000 records of 100 bytes, through one node and a client | 88 ms alone; among 8.5 GB, 226 ms straight after writing and 39 ms a minute later |
| One changelog among batches and shuffles, from the page cache | 12 MB in 11-16 ms |
| Reopening | 12-29 ms at 1.6 GB, 72-97 ms at 2.7 GB, 114 ms at 5.3 GB with 10,000 tags: it follows the replay, not the size |
| `index()` | 175-185 ns with 1,000 tags, 280-300 ns with 10,000; mostly cache misses |

## Wrong guesses

- **That `index()` was slow because items were 64 bytes.** Packing them into about 8 made it no faster: 145 against 158 ns, and 194
  against 277 with 10,000 tags, side by side. The misses moved to the larger entry for each tag. We kept it for its memory,
  because in a profile of `billing` at 500,000 events/s, applying and indexing were about 4% of the node's main thread. It is worth
  another look on a quiet machine.
- **That indexing never needs to be in the stream**, since applying the entries again repeats it. The model test showed an import that
  survived a crash while the slices indexed before it did not; a catch-up then resumed above the hole. An import or a reset is now
  preceded by what it builds on.
- **That what an opening recovers is safe.** Its last batch had no later label, so a bit flipped there looked like a torn tail (seed
  2899). Opening now saves a manifest, and on a full disk, the roll call alone.
- **That the roll call always fits.** Manifests are padded, but one that nearly fills its padding must grow to take it, and on a disk with no byte free
  the opening went on without (seed 1999). Now the padding has a reserve, which only a full disk gives up. If even that is too little, the opening fails and says why.
- **That the roll call says how far a log ever reached.** It says where the log last stood, which is lower after a shard is removed and made anew. In seed 8872,
  damage undid such a removal, so an opening handed out 16 entries while the roll call said none. The disk was full, so that roll call was all that was saved. More damage
  then took four of the entries, and nothing vouched for them. The saved roll call now covers whatever the opening handed out.
- **That a report of damage can wait in a queue.** In seed 25305 the shard was removed first. The repair then put one slice into the shard's next stay, and a catch-up
  resumed above it. Removing a shard now withdraws its reports.
- **That one checksum a page is enough.** One flip in the last batch and one in the page that vouched for it lost both without a word
  (seed 4846). Labels have their own checksum. In seed 23806 the second flip hit the label itself, so one wrong bit there is now mended, if the page's checksum agrees.
  That is narrow: it does nothing for a lost sector. A second label at the page's other end would, but changes every page's layout, and was not built.

With those fixes, seeds 20,000 to 380,000 of the test that flips bits all pass.

The model test caught each of five planted bugs within 300 seeds: no sync of a new name, checksums not keyed by file, a loss not
reported, a gap forgotten before its repair was durable, and no sync at opening.

## Limits

- Damage to the very last batch, before anything vouches for it, cannot be told from a torn write. Nor can the loss of every later
  label. Both look like a disk that was rolled back, which the rule for returning replicas covers.
- Memory and the manifest still grow with the log, slowly: an outline for each table and for each 256 blocks. Large slices that stay
  live leave a small table for every 64 MiB, and those are not merged. Nothing above 8.5 GB was measured.
- Grouping by tag falls behind a million records a second, and catches up afterwards. Until then a read costs a page a slice.
- Every cut writes every shard's checkpoint, twice.
