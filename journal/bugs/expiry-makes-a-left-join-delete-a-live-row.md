# Expiry made a left join delete a live row

**Found by** a test of SQL's expiry, before that change was released. The case is [`expiry-makes-a-left-join-delete-a-live-row`](../../tests/cases/expiry-makes-a-left-join-delete-a-live-row).

**How it showed.** An item expired while its order was live. It was sent again and then deleted, and the order's key was deleted from the result, where it should have had a null price. Release 0.6.0 showed the expired price.

**Cause.** A join that [tells the sink of an expired row](deleted-row-of-an-expiring-join-returns.md) left its partners' counts as they were, so that it would write no row with nulls. The count then stayed one too high for good.

**Fix.** An expired row now counts as any retracted one. The row with nulls goes to the sink with a weight of its own, for which the sink keeps it and writes nothing. So all counts are true, and a live order's deletion also reaches the result after its item has expired.
To mark such a row as unpaired and not given would have made its later retraction hit another row that is alike.

**Tests.** The two tests of a row whose partner has expired in `sql/tests/sql/expiry.rs`, and the case.

**Cost.** One more change is shuffled for each row that loses its last partner. A lookup of such a key now finds the row with nulls.
