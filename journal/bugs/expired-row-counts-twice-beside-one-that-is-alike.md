# An expired row counted twice beside one that was alike

**Found by** a test of SQL's expiry. The case is [`expired-row-counts-twice-beside-one-that-is-alike`](../../tests/cases/expired-row-counts-twice-beside-one-that-is-alike). Release 0.6.0 has it too.

**How it showed.** Two bids had the same item and amount. One expired and was sent again, and a top 3 then had three rows for two bids. After both were deleted, the top-N and a join each still had a row.

**Cause.** A join and a top-N keep only the columns that the query uses, and equal rows share one time of expiry. So the live bid kept the expired one's copy alive, while the table in front had forgotten it and would never retract it.

**Fix.** Where such rows could be equal, the plan now gives each its key in hidden columns (`sql/src/plan/row_keys.rs`). That covers tables with a primary key, `GROUP BY`, top-N and unions of them. Any worker of format 22 can run such a plan.

| option | verdict |
| --- | --- |
| Keep a time for each copy. | A retraction does not say which copy it means. If the oldest goes, a row that is renewed keeps the other alive for ever. If the newest goes, a live row expires. |
| Have the table tell the next operator of each expiry. | It would mend running jobs too, but shuffles each expired row again, and a notice could take an equal row that came in the same millisecond. |
| **Hidden keys** | Chosen. A plan whose rows have their keys already does not change. |

**Tests.** `a_row_that_expires_and_comes_again_beside_one_that_is_alike_counts_once` in `sql/tests/sql/expiry.rs`, and the case.

**Cost.** Such rows are larger by their key, and equal ones no longer share an entry.

**What is left.** A job of 0.6.0 keeps its plan, and so the fault, until it is replaced, which drops that operator's state. Its statement still resumes it.
