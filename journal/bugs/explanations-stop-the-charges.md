# Explanations stopped the charges of an old job

**Found by** the test of the system's limits. The cases are `explanations-stop-the-charges` and `old-job-cannot-explain-a-click`.

**How it showed.** With seven hours of archives, 60 connections that asked for explanations and one late click, none of 197 clicks was charged in 20 s. A job that was five days old answered no explanation at all.

**Cause.** An explanation reads a head and a page of each segment. Every open question went through all segments again after each turn, so the work grew with the square of questions times segments.
An event that waited for a page went on only when its task fetched nothing, and overlapping questions never let that happen.

**Fix.** A question's pages are now apart from those of events (`state/src/block_store/archive/searches.rs`). They are read last, 96 at a time, no event waits for them, and those that lack the key are dropped at once.
A task searches for one question at a time, and tries it again only when all pages have come (`dataflow/src/task/questions.rs`). A question that has waited for half of its time is passed over, or under overload each would start just too late.
While events wait for blocks, no question starts a fetch. That mends the same fault in lookups of tables after a takeover.

**An option that was not taken.** A first patch only made questions take turns. A late click would still have waited for a whole explanation, and each explanation would have written a week's pages to the cache.

**Tests.** `dataflow/src/task/questions/tests.rs`, both cases, and `bench/aged explain`.

**Cost.** An explanation still reads two pages for each segment, which is about 5,000 for a week. While events wait for their state, a lookup waits for that round trip too.
