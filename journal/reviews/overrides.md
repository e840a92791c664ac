# Review of what an operator is advised to do, other than to vouch

The question was whether an override lasts longer or reaches further than the operator meant. Five cases were found. Two were fixed at once, and a second reviewer [tried to break those fixes](#review-of-the-two-fixes). None was shown on real processes.

| what the operator does | result |
| --- | --- |
| Leaves `--force-join` in two nodes' options. They boot unmounted while all others answer. | **Their shard went on without a record.** [Fixed](../bugs/force-join-outlasts-its-loss.md). |
| The same, while few others answer. | **It still does.** [Open](../bugs/force-join-outlasts-its-loss.md#while-few-answer-open). |
| Forces two empty replicas to join a laggard that lacks the shard's milestone. | The shard says that it was rolled back, and serves no call (`a_forced_join_does_not_override_a_milestone`). The test tells the nodes of the milestone as they start. |
| Replaces a machine, which later comes back while the newcomers boot unmounted. | **Their shard went on without a record.** [Fixed](../bugs/replacement-takes-itself-for-new.md) for a shard that moved to them, and open for one that they founded. |
| Accepts the clocks that `status` shows, while another shard's are wrong. | **The wrong time was accepted too.** [Fixed](../bugs/clock-accept-takes-an-unseen-time.md). |
| Accepts the clocks, which then step. | By reading, an acceptance is one command, and holds only for a reading from 5 s before to five minutes after the confirmed one. |
| Accepts clocks that have come back from a time that was believed. | By reading, that also ends the warning that watermarks may be ahead, or keeps it from appearing. It was left so. |
| Skips an entry at which every replica has stopped since a restart. | **Acknowledged records were lost without `--force`.** [Fixed since](../bugs/forced-skip-loses-later-records.md#after-a-restart-fixed). This was shown on three nodes without I/O, since the simulator cannot spoil an entry. |
| Orders a skip that finds no majority. | By reading, the order names one index, and lapses after 1,000 ticks or when a peer offers its state. A skip that a leader has already logged can commit later, like any entry. |
| Removes a node. | By reading, that is refused while the node is a holder of any shard, and its id is never given out again. |
| Backs up and restores as the guide says. | Only the guide and the checks of histories were read. A restore sets no override, and nothing new was found. |

## Review of the two fixes

The tests are in `crates/sim/tests/simulator/overrides.rs`.

| attempt | result |
| --- | --- |
| Promise O7, with four of five disks lost and every empty node forced. | **One shard that has a copy left stays stopped until a vouch.** So the flag alone no longer keeps the promise in every cluster. [Open](../bugs/force-join-outlasts-its-loss.md#a-forced-join-may-also-need-a-vouch-open). |
| Promise O7, with two of three disks lost. | By reading, it holds. The first node needs the flag and leaves no note, so no shard has two notes. |
| A left flag that gives up records although enough nodes answer. | None found by reading. Such a node takes the same step as one without the flag. If a node of another cluster answers too, the flag can make it wait. |
| `clock accept` on idle shards, after outages of three hours and of eight days, with nodes that boot 40 s apart. | The check passes (`idle_shards_agree_on_right_clocks_however_long_after_an_outage`). A leader logs a reading at the start of its term, each minute, and at once after a step of over 10 s. |
| `clock accept` beside a shard without a leader. | By reading, that shard gives no reading, so the others are accepted as before. |
| `clock accept` beside a leader that commits nothing for over five minutes. | By reading, its reading grows old. The command then refuses for all shards and blames the clocks, until that shard commits or loses its leader. This was not run. |
