# Old state goes to an archive by event time

**Decision.** Every four minutes, a store sorts its oldest blocks by fingerprint into an immutable *segment*, in a tag of its own, and then forgets them. Memory keeps about 200 bytes for each segment.
A lookup must name a range of expiries, and reads one page of each segment that covers it. Billing's charges and impressions, SQL's deduplication and interval joins all use this. So billing's default `grace` is now a day, and its `horizon` a week.

## The problem

With default parameters, input that was held up for 90 minutes lost all of 300 charges. The cure is a longer hold, but [cold state](cold-state.md) still takes 3 bytes of memory for each entry, and a takeover reads 4.4.
At 2,000,000 events/s, a day of impressions would take an estimated 145 GB of memory and 2.4 TB of each replica. A week of [charges](remembering-charges.md) would take 70 GB more. Charges also shared the impressions' changelog,
and were written again each time that had grown, which cost 9% more instructions after 25 minutes.

What makes an archive possible is that only a punctual impression has to be looked up by its id alone. A late click or a resent impression has a time, and its partner is within minutes of that.

## The options

Only the last was built. The figures of the others are calculated for 2,000,000 events/s.

| Option | Why not |
| --- | --- |
| Leave the blocks in the changelog, and load their sealed indexes only when an event's time asks for them | No new format is needed. But one late click reads 8 MB, and stale clicks at random times would load all of a day's 1.1 GB for each task. One straggler makes an index cover all times. |
| Leave the blocks, and log hashed pages of the index | The whole changelog stays for a day, which is 2.4 TB where the entries are 1.3. Charges would still be written again. |
| Put segments in the changelog | It is trimmed only from its start, so it would keep both: 3.7 TB. |
| Search the stream `impressions` | It keeps about a minute by default, and has no index. |
| Archive blocks as soon as they are written | They are then still in the processor's cache. But the promised 70 minutes would take half as much disk again, which no shortage could free. |
| **Segments in their own tag** | |

## The details that mattered

- **The store's cutoff and floor are unchanged.** An archived entry keeps its expiry and birth, and is held exactly as long as it would be in a block. So shedding, floors and upgrades needed no new rule.
- **Pages ride in markers, but are not part of commits.** Nothing refers to a page until its segment's last page is saved. A crash leaves some garbage, which the next trim takes, and a standby follows only the small table of segments.
- **The tag is a shared one.** A local tag would have to move with its task, and the catalog would have to know how many archives a task has. The price is that a read asks every shard that has ever written the tag.
- **A segment's list of pages is a page itself.** In the changelog those lists would be 1.2 MB for each task, and a takeover replays up to twelve times a table's size. So a lookup takes two round trips, and the second is asked for as soon as the first has come.
- **Stragglers go into a Bloom filter.** Otherwise one impression in a thousand that is hours late would make every segment cover every earlier time. The model that preceded this merged further segments instead, which needs a second writer.
  A stretch of 30 s is also filtered once four segments have it, so a stuck clock costs 2.5 bytes an entry and no reads.
- **Entries are archived without asking the index whether they are current.** That question reads a page of the cold index for each entry. So a key may have several archived entries, and billing takes an impression for charged if any of its copies is.
  Only blocks from before a removal are checked.
- **A late click writes its impression back, as charged.** To rely on the remembered charge alone would lose a click whenever the floor of charges has passed an impression that is still held, as it does after an upgrade or under a short `horizon`.
- **A late impression does not search the archived impressions,** but only the charges, which are a twentieth of the size. That is why an explicit `grace`, which promises to recognise every repeat, is not archived.
- **An entry that expires far after its neighbours stays behind,** since it would keep its segment, and so the whole tag, from being trimmed.
- **A repartitioning sends every archived entry,** even to its own partition. A first design sent only foreign keys and left the segments alone. A key that moved away and back could then meet an old uncharged copy of itself.
  Sharing the old segments among the new partitions would give each task the tables of all 352.

## What the tests found

- The seeded model lost a `duplicate` in its first run. An event that an old task of a rescale had forwarded waited for a page, and the move of state went on meanwhile. Before archives, nothing could wait during a move.
- `Table::prefetch` asked for nothing if the key was decoded. Once that key was removed, the next lookup went to the overflow, where another key's block might be only in the log. Any table on demand had this fault.
- A tester let the archive grow until it was shed, and then changed the partitioner. The move filled the disk and never ended. Moved entries had also got new births, so that all counted as promised.
  They now keep their births, and the command is refused unless there is room for three times the archives. A moved entry's cap is also taken back by its age: the model showed that one which was dated ahead lifted the floor too soon otherwise.
  To shed during a move would be better, but notices come with the input, which waits.
- The simulator made two segments in 18 seeds. A segment was due when the first block looked old, but a store that is renewed often mixes old entries with new ones in every block. Now the time is fixed in advance, and a `Once` archives at least half of its blocks.
- By reading: the floor that an upgrade from version 2 inherits left out what was archived before the partition's first event.

## Measured

All figures are from release builds on an idle machine with 32 cores, which never waited for their host. The log was in memory, so a takeover leaves out the network.

`hold_cost GRACE MINUTES 600` runs one partition at 600 impressions a second, with no memory for blocks. Each row is one run, with three takeovers.

| Hold | Memory | Changelog | Archives | A takeover reads | and takes |
| --- | --- | --- | --- | --- | --- |
| 70 minutes, with `grace=1h` | 13.3 MB | 100 MB | 4 MB | 16.7 MB | 69 to 126 ms |
| Ten times that, with `grace=auto` | 14.9 MB | 110 MB | 608 MB | 16.6 MB | 71 to 85 ms |
| The same in the index, with `grace=690m` | 83.7 MB | 1,003 MB | 33 MB | 126.9 MB | 603 to 767 ms |

`event_cost billing 100 1 SECONDS` gives CPU time. Runs of the same build differ by up to 10%, and no digest changed.

| Run | Time for an event | Bytes of markers for an event |
| --- | --- | --- |
| 1,500 s, before archives | 775, 813 and 809 ns | 25.0 |
| 1,500 s, with charges archived | 853, 844 and 844 ns | 24.1 |
| The same with `horizon=70s`, so that nothing is remembered for long | 836, 800 and 783 ns | 23.2 |
| 6,000 s with `grace=1h` | 839 ns | 24.5 |
| 6,000 s with `grace=auto` | 868 ns | 26.9 |

So at first the archive made charges dearer. The few minutes of charges in the index were still moved to cold runs, now eight times in each period. Without that, six runs of 1,500 s took 802 to 864 ns, with a median of 822.
With `horizon=70s` they took 786 to 840 ns, with a median of 797, and before archives twelve took 800 to 915 ns, with a median of 828.

**So remembering charges costs about 3%, and the job is no faster than before the archive.** We had expected a gain. `grace=auto` added 3.5% in its one run. The aim was 5% in all, which is probably missed, but the noise is as large. Instructions were not counted.

## Limits

- A repartitioning pauses the job while the archives move, and their entries are then in the index until the blocks before them are archived. At a full day and week that is about 17 times the state that it moved before.
- After a shuffled stage is regrouped, several tasks share the old segments and none trims them. The old generation's tags are deleted once no task needs any.
- Clicks with old times are not paced. Each reads three or four pages, and its task waits meanwhile.
- A task with a `marker-interval` writes one page for each archive in each interval. If that is too slow, entries stay in the index.
- The archive of a store that an upgrade drops is freed only by the next rescale.
