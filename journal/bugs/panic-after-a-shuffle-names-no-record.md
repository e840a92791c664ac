# A panic after a shuffle did not name the input record.

**How it showed.** The error gave the shuffle, its tag and the event's offset there, where the guide promises a stream, a partition and an offset.

**Cause.** A shuffled event did not carry its origin.

**Fix.** Each shuffled event carries the input record that it was made from, through any number of shuffles (`dataflow/src/shuffle/mod.rs`).
What a window or a timer made comes from no one record, and is still named by its place in the shuffle.

**Test.** `a_panic_after_a_shuffle_names_the_input_record` in `tagline/tests/control/jobs.rs`.

**Cost.** A shuffled event takes four to nine more bytes, and a pane one more, so the format changed. Speed was not measured.
