# A task panicked if its log had lost the end of a finished rescale

**Who found it.** A review of recoveries found it by reading, and the test below showed it on 2027-01-09.

**How it showed.** With its last markers cut off, a task panicked with "no entry found for key".

**Cause.** Its state still named the old tasks' tags as inputs, but the catalog no longer had those tasks.

**Fix.** A task that resumes in a rescale which the catalog has finished stops with an error that says so, and what to do.

**Test.** `a_task_whose_log_has_lost_the_end_of_a_finished_rescale_stops_and_says_why` cuts the changelog at every marker.

**Cost.** None.

**What remains.** The job cannot go on. The old tasks' state and events were deleted when the rescale ended, and the recovery has given up their only copy.
