# Unread lists of schemas took gigabytes

Fixed. It was found by the tester of limits, and the case is [`unread-lists-of-schemas-take-gigabytes`](../../tests/cases/unread-lists-of-schemas-take-gigabytes).

**How it showed.** 64 unread answers to `GET /schemas` took a node from 98 MiB past 3,000.

**The cause.** The registry's answers were in no budget.

**The fix.** One layer over all of its routes counts each answer until it has been sent (`registry/src/api/budget.rs`), and gives 503 when 256 MiB are held. Long lists have a budget of their own, so they keep no schema from anyone. The node now peaks at about 600 MiB.

**The test** is `unread_lists_keep_out_further_lists_and_no_schema` in that file.

**The cost, and what is left.** An answer of over 16 KiB is copied once more.
