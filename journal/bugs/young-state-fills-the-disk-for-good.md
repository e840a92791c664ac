# Disks that fill with young state stop billing until an operator acts

**Who found it.** [A review of changed tests](../reviews/changed-tests-for-format-19.md), which saw that the two `silent-clicks-*` cases had been given a short grace and pauses to avoid it.

**How it shows.** In `young-state-fills-the-disk-for-good`, which CI expects to fail, no click is taken two graces after a burst has filled the disk.

**Cause.** By rule 6, age leaves out the time in which the log could not have taken a record's partner. A full disk refuses clicks, so no impression grows old enough to go.

**It is still open.** These cures were considered, and none was built.

| Cure | Why not |
| --- | --- |
| Let age run while producers are refused. | Impressions would go while their clicks were still being refused, which loses charges. |
| Refuse impressions before clicks. | The clicks of refused impressions would age, as they did [under push-back](lasting-push-back-loses-clicks.md). |
| Do that, and give each side of a join an age of its own. | This should work, but changes the ticks, every stored birth and what shuffles announce. |
