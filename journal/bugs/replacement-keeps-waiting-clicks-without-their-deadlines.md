# A replacement kept waiting clicks without their deadlines

**Found by** the tester of the operator's tools.

**How it showed.** Billing was moved to another topic of clicks. The command said that it kept the waiting clicks, but none of 5 ever got an outcome.

**Cause.** Each named state of a process had its own verdict. Timers could not follow the new input, while the queues that they drive were kept.

**Fix.** If one state cannot follow a change of inputs, time or tasks, all states of its process are named as losses.

**Tests.** `stream/tests/jobs/replacing.rs`, and the case of this name.
