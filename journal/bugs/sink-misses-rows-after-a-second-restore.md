# A sink missed rows after a second restore

It was found by the independent test of backups on 2027-01-08, as the case `sink-misses-rows-after-a-second-restore`. After an older backup and then a newer one
were restored, the table lacked the records between the two, and the sink did not say so.

**Cause.** A cursor inside the log's gap was taken to have passed everything below that gap. But it came from another restore, which had left the stream
earlier.

**Fix.** The database keeps the log's gaps, from before the cursor crosses them. The cut is at the first that the log does not share. They are in
`tagline_sink_rejected`, under negative offsets, because a new table or column would need rights that running sinks' users were never told to have. Earlier
releases ignore those rows.

**Test.** `test_the_cut_is_where_the_first_restore_left_the_stream`.
