# After an outage of clicks, full disks refused the one record that would have freed them

**How it showed.** In the cases `silent-clicks-fill-the-disk` and `silent-clicks-partition-locks-out-its-producers`, billing leaves impressions in the log while
clicks are silent, until the disks are full. When the clicks came back they were refused for ever.

**Cause.** A full disk refused all producers alike, although the job reads the impressions only once a click or a heartbeat has moved its watermark.

**Fix.** While space is low, a leader still takes a command if each of its partitions is a job's input that a job has read to its end, as its hold shows
(`log/src/replica/awaited_input.rs`). Each stream has an allowance on each shard, of a 32nd of the room that is kept in reserve, so a busy stream does not use up a silent one's.
The exception ends when half of the room for markers is gone, on the leader or on most of the shard's nodes. A first version looked only at the leader's disk, so input could fill
followers that had less room until markers were refused, and no job could read on.

**Test.** `crates/sim/tests/simulator/awaited_input.rs`.

**Cost.** On a full disk, producers of a job's input may use up to half of the room that was kept for markers, and a command more. Nodes tell each other of one more level of fullness, `Space::VeryLow`.

**What remains.** If markers or other inputs have used that half, or the allowance is spent before the watermark has moved far enough, the silent stream is still refused
until an operator makes room. `known_issue_markers_can_use_up_the_room_for_awaited_input` shows the first. A new leader starts with a fresh allowance. An input that the job has not read to its end gets nothing.
Nor does a silent partition whose batch comes in one command with such input (`known_issue_awaited_input_is_refused_if_it_comes_with_input_that_is_unread`).
