# `log explain` and `job state --at` could call a retained position gone

**How it showed.** On a loaded machine, `control/inspection.rs` asked for the explanation of a job's first charge just after it was made, and was told that its position was "no longer retained".

**Cause.** Both commands read a changelog from its oldest slice, and took any trim that overtook that read for the loss of what they wanted. A task trims every second or so.
Its first trim ends just before its first marker, so it drops nothing, but it still ends a read that began before it and has yet to get its first page.
This was found by reading the code. It is the only way that was found to that answer for a marker that the task still needs.

**Fix.** `replay` in `dataflow/src/inspect/mod.rs` begins again from what is now retained, up to three times in all. Whether enough is left is then judged as before.

**Test.** `a_replay_that_a_trim_overtakes_gives_what_is_still_retained` trims in the middle of a read that is larger than its window. It fails with a single read.

**Cost.** A command that is overtaken reads the changelog again.
