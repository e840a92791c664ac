# The last reading of a chaos run could lose a race with retention

**How it showed.** On an overloaded machine, `tagline chaos --grow --seed 7312003` ended with "bids cannot be read again: OffsetOutOfRange". The same seed passed when it was run again.

**Cause.** This is likely, and not proven, since the message gave no offsets. Inputs expire after two minutes, and can be trimmed every second. The checker asked for each partition's start, read from there, and tried only twice.

**Fix.** A try ends at once, and does not count, if it got that error and a partition now starts beyond its reader, up to eight times for a stream. Any other failure is still tried only twice, and now gives the starts.
So the error at an offset that is said to be kept still fails the run. The first version waited out each try, during which the inputs could expire unchecked, as [a review](../reviews/changed-tests.md) found.

**Test.** `only_a_reader_that_retention_has_overtaken_gets_further_tries` in `crates/testbed/src/run/history.rs`. There is no case.

**Cost.** None for the system.
