# A writer with a large backlog never followed its move

**How it showed.** In `writer-with-a-backlog-never-follows-its-move.patch`, a writer had over 100,000 unsaved records when it learned of its move, and none was ever saved.
Nor was one record with as many tags of another shard.

**Cause.** The client asked the new home about one tag for each slice, repeats included, in one call. A node hangs up on a call that names over 100,000 tags, and the client sent it again for ever.

**Fix.** The client names each tag once, and splits its surveys, admissions and joins at that limit (`log/src/client/writes.rs`). It costs nothing.

**Tests.** `a_writer_with_many_unsaved_records_follows_its_move` and `a_record_with_very_many_tags_of_another_shard_is_saved_or_refused` in `server/tests/cluster/failures.rs`.
