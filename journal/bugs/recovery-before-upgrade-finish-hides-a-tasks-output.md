# A recovery before `upgrade finish` hid a task's output

An independent test of the fixes to recovery found it on 2027-01-09, with a case that was deleted with its fix when clusters stopped running format 20. A sum counted 2,057 of 3,100 sales, with no error.

**Cause.** [The first fix](recovery-hides-a-moved-tasks-output.md) needs fields that only format 21 has.

**Fix.** In an older format, the command repeats the admissions once the shards serve (`recover/lost_guests.rs`). A task that has passed the guest's events by then stops, and says so.

**Test.** The case itself.
