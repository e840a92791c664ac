# A replacement repeats a table's rejects, and takes waiting rows too early

Open, as KI-121. Both were **found by** reading, during the work on replacements. These options were weighed, and none was built.

**A table that is read again writes its rejects again.** The new job reads it from its start, as a new job would, and the command says so.
Leaving out the rejects below the old job's offsets would hide those that only the new query makes, since a table is read again just when its columns or its time have changed. An exact cure must read the stream of rejects, whose retention may have passed, or run both versions' decoders on each record.
The two copies name the same partition and offset, so a reader can tell them for one.

**Rows that wait for other partitions' time are taken before an earlier row that comes later.** That happens only if the new job cannot take them over, and the command says so.
The old job cannot wait for its watermark as it [waits for a table](replacement-loses-rows-that-wait-in-a-lookup.md), because reading on in one partition brings further rows that must wait. Both jobs would have to read the same offsets, and divide the rows at one event time. The new job's state would then be ready only once the slowest partition had passed that time.
Asking for `--allow-drop` would make the fault a choice, but would stop scripts that follow the manual, and cure nothing.
