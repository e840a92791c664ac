# A value log could give a missing segment's number to a new segment, whose bytes were then served as the lost ones

**How it showed.** The store's model test failed with "space was not given back" on seeds such as 900866 and 901566. The store was wrong, and not the model.
The same cause can give a wrong answer: the test below read another entry's bytes as its slice, with no error.

**Cause.** An opening numbered each value log's next segment past the files that it found. A replayed pointer can name a segment that is not there,
because the file was lost, or because the value was empty and so could not be seen to be torn.

**Fix.** The opening also numbers past every segment that a replayed pointer names (`store/replay.rs`).

**Test.** `a_value_log_does_not_give_a_missing_segments_number_to_another` in `crates/store/tests/store/replay.rs`.

**Cost.** None.
