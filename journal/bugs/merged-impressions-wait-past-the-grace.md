# Impressions in small batches fell behind their clicks under slow syncs

**Found by** a test of the fix for push-back, on 2027-01-09. Its case is `merged-impressions-wait-past-the-grace`.

**How it showed.** With syncs 300 ms slower and a grace of 5 s, 344 of 1,500 clicks went unbilled.

**Cause.** Nothing is sent behind a command with merged batches, so a normal stream got one command for each commit where an urgent one got eight.

**Fix.** A job's input is not merged while a backlog has waited for 250 ms. Both then get eight. That alone left the case broken, probably because its backlog waits in the producer's connection, where the queue cannot see it. So while commits take 250 ms, a normal input is also merged only when an urgent one would be.

**Test.** `slow_commits_take_as_much_of_a_normal_input_as_of_an_urgent_one_whatever_its_batches_size`.

**Cost.** Such a backlog takes more slices in the log. That was not measured.
