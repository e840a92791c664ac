# A top-N of a large table logged more with each row that it held

**Found by** the independent test of size and load on 2027-01-08, as `top-n-of-a-large-table-crawls`.

**How it showed.** The first load of 10 MiB had the job log 215 MiB, and the tenth 867 MiB. `MAX` over a changing input did the same.

**Cause.** A sorted list kept the first row of each of its pages in one value, which was logged whole whenever a page split or was emptied.

**Fix.** That directory is now a B-tree, whose nodes are in an [annex](../annexes.md) (`dataflow/src/api/page_tree.rs`). A long directory of the last release becomes a tree at its next split.
With that alone the tenth load still logged 683 MiB, since each new row rewrote a page of 12 KB, in the table and again in its overflow. So pages and nodes now also split at about 2 KiB.

**Tests.** `the_top_rows_of_a_table_that_changes` in `sql/tests/sql/hot_keys.rs`, and a seeded comparison with a vector in `stream/tests/jobs/hot_keys.rs`.
