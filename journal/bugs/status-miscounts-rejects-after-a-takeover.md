# `status` said that all adjustments were rejected, where half were

Fixed. A review of the known issues traced it. The case is [`status-miscounts-rejects-after-a-takeover`](../../tests/cases/status-miscounts-rejects-after-a-takeover): after a worker had stopped, `status` said "600 of 600" for 600 of 1,200.

A job's first task counts all the rejects that later stages send back, and each task counts its own events. A task that moves starts from zero, so the two figures covered different times.
`status` now gives no total beside such rejects. Saving both counts would add to every marker.
