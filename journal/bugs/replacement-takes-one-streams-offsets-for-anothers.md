# A replacement took one stream's offsets for another's

**Found by** the review of SQL and of replacing jobs.

**How it showed.** A job that keeps each key's last row was moved to a new stream, and all 20 keys ignored their newer rows. An archive that was named first in a `UNION ALL` overwrote all 20 newer rows.

**Cause.** Stored rows know their stream by its place in the plan, and the comparison of two plans left streams out. So `FROM views` also inherited the groups of `FROM clicks`.

**Fix.** An operator keeps its state only if each side keeps one of its streams, and if no number by which it knows a stream changes or falls free (`sql/src/run/identity`). That code takes the plan's types apart exhaustively, so a new field or operator does not compile until it has been judged.

**Tests.** `groups`, `last_rows` and `upserts` in `sql/tests/sql/mutated_replacements.rs`.

That test changes each part of a query in turn, alone and in pairs, and demands a loss or the rows of an undisturbed job. When the bugs were planted again, it first missed three. Leaving an input counted as a loss and so excused wrong groups, keys that only the faulty job wrote were not compared, and one query pruned the column whose condition moved.

**Cost.** Moving a query to another stream needs `--allow-drop`, or two replacements with a `UNION ALL` between them.
