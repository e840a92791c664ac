# The registry refused a deletion that it had just made

Fixed. A tester's checker of the promises saw it once, during a network split.

**How it showed.** `DELETE` of a new subject answered 404, and the subject was gone.

**The cause,** by reading. When the answer to its append was lost, the node decided again, on contents that had the deletion.

**The fix.** A change remembers the entries that it has sent, and looks for them in the log before it decides again.

**The test** is `a_deletion_whose_answer_is_lost_is_not_refused_for_its_own_effect` in `crates/registry/src/store/tests.rs`.
