# `log explain` named records that the task never read

**How it showed.** In `explain-names-records-that-were-never-read`, retention deleted 100 records before the job started, and its first commit was said to have read from offset 0.

**Cause.** Markers hold only how far a task has come. An input that no earlier marker had was taken to start at 0.

**Fix.** That is said only while offset 0 is still retained. Otherwise the first offset is given as unknown.

**Test.** `an_explanation_names_no_record_that_was_deleted_before_the_job_started` in `tagline/tests/control/inspection.rs`.

**Cost.** A first commit that did read from 0 also shows an unknown first offset, once that record has been deleted.
