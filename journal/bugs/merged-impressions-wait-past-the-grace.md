# Impressions in small batches fall behind their clicks under slow syncs

**Found by** a test of the fix for push-back, on 2027-01-09. Its case is `merged-impressions-wait-past-the-grace`.

**How it showed.** With syncs 300 ms slower and a grace of 5 s, 344 of 1,500 clicks went unbilled.

**Cause.** There are two. Nothing is sent behind a command with merged batches, so a normal stream got one command for each commit where an urgent one got eight. Also, a node reads at most 1,024 requests ahead on a connection, and records go on ageing while the rest wait in the producer.

**Fix.** Only the first is fixed. A job's input is not merged while a backlog has waited for 250 ms.

**Test.** `slow_commits_take_as_much_of_a_normal_input_as_of_an_urgent_one_whatever_its_batches_size`. The case is expected to fail.

**What was tried.** The fix left the longest wait at 13.8 s. So did merging nothing while commits are slow, which was taken out again. A window of 8,192 requests cut it to 1.5 s, and the case held. That was not kept, since it only moves the threshold. The cure is to stop age while a node leaves a job's input unread.

**Cost.** A backlog takes more slices in the log. That was not measured.
