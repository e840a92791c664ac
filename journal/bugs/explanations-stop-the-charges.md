# Explanations stop the charges of an old job

Open. A test of the limits found it. The cases are [`explanations-stop-the-charges`](../../tests/cases/explanations-stop-the-charges) and [`old-job-cannot-explain-a-click`](../../tests/cases/old-job-cannot-explain-a-click).

With 300 calls of `job explain` under way, 0 of 194 clicks were charged in 20 s, and every call got 503. An event waits for all the pages that its task has asked for, and an explanation asks for some of each segment.
A job with an explicit `grace` now has segments too, so it meets this as well.

[A patch](../one-question-at-a-time.patch) fetches for one question at a time. It passes billing's tests of explanations, but neither case has been run on it, so it is not applied.
