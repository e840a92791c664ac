# A leader whose monotonic clock had leapt ran the log's time at up to three times the speed

**Found by** the simulator's new check of stamps, in `simulate log --seed 183`.

**How it showed.** One node had a wrong wall clock, and its monotonic clock leapt. Within a second, the stamps of the shard that it led were over 2 s ahead.

**Cause.** Time counts as far as both the monotonic clock and the median of the wall clocks have advanced. For ten seconds after such a leap, the median alone decides. It wavers by the delays of the peers' messages,
and steps back were ignored, so each step forward was counted again.

**Fix.** In that state the stopwatch keeps the highest reading (`node/src/replica/clock/elapsed.rs`).

**Test.** `wall_clocks_that_waver_after_a_leap_of_the_monotonic_one_are_not_counted_twice`, in the same file.

**Cost.** If the wall clocks really step back by up to 5 s just then, time stands still for that long.

**The first fix missed clocks that had wavered before the leap.** The simulator showed that with `log --seed 85459599045422`: a stamp was 2.9 s ahead. A late message had pulled the median back by over two seconds, and its return stayed as a surplus of the wall clocks, which the leap then seemed to confirm.
The stopwatch now remembers a small step back, and counts no step forward that only makes up for it. That replaces the first fix, which kept the highest reading only after a leap. The test is `wall_clocks_that_wavered_before_a_leap_of_the_monotonic_one_are_not_counted_twice`.
