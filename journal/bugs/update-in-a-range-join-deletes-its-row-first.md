# The steps of a SQL join counted the rows that they tried

**Found by** a test of [the fix that added those steps](update-in-a-join-scans-all-rows-of-its-key.md), before any release had it.

**How it showed.** In `update-in-a-range-join-deletes-its-row-first`, an update with one partner among many rows wrote a tombstone and then its row. In `wide-row-in-a-join-kills-each-worker`, a row of 1.2 MB with 1,000 partners was still one commit.

**Cause.** A step ended after some rows of the other side, whether or not they were partners, and however large their pairs were.

**Fix.** A step ends once its changes have 256 KiB, and any event that may make over 32 pairs goes in steps.

**Tests.** `an_update_with_one_partner_among_many_rows_deletes_nothing` and the test after it, in `sql/tests/sql/hot_keys.rs`.
