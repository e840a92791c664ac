# Punctual clicks were marked late after the clocks had been corrected

Fixed from format 23. A check of clients' histories found it. The case is [`punctual-click-is-called-late-after-clocks-are-corrected`](../../tests/cases/punctual-click-is-called-late-after-clocks-are-corrected), and `log/src/shard/clock/tests.rs` has a test.

A record stores the nodes' clocks as their lead over the steady time, and that could not be negative. After 35 s of wrong clocks the steady time was 35 s ahead, so all of 10 punctual clicks were `late`.

The lead now has a sign, in the same 32 bits. The cost is that a slice with any lead is read record by record. So after clocks have stepped back by over a second, jobs take that slower path for ten times the step.

A test of this fix found that it broke refunds: after the clocks had gone back by 45 s, billing took positions for frozen, and rejected all of 598 covered refunds. An adjustment now goes by the steady time if that is later, as it did before. The case is [`clocks-set-back-get-covered-refunds-rejected`](../../tests/cases/clocks-set-back-get-covered-refunds-rejected).
