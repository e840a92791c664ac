# The catalog, and who gets a copy

Nothing here was raced; these are the reasons. The controller's measured cost is in [liveness.md](liveness.md).

## Decisions are logged, not requests

Either every node judges each request as it reads it, or the controller judges and logs the result. The first makes every rule,
placement too, part of the stored format: change one and old entries replay differently. So the tag holds plain changes that cannot
fail, and the controller is an ordinary fenced writer: fence, read up to the fence, go on.

It works ahead of what is saved, but says nothing until it is. Even a refusal waits for an empty entry, since only a saved append proves
that the controller had not been replaced. An edit carries a token, and the last 4,096 are in the catalog, so a retry across a change
of controller is made once. Without them, a retried "create" would be told that its own stream exists.

A task's claim is the catalog's version at its assignment. A log position would do as well, but is not known until the entry that
should contain it has been saved.

## Nodes follow it; workers do not

A thousand workers following every assignment is all-to-all traffic by another name. A worker gets only its own duties, when they
change, and each job's plan once. Log nodes do follow the tag, for the Kafka door and for retention. The maps are persistent, so
handing each version to readers copies only what changed, and the controller finds the workers to tell by comparing two versions.

A snapshot is one record, written when the changes since the last are half its size. That caps a catalog at 5 MB, beyond which
creating is refused.

The cap was wrong at first, in both directions. Reading found it, and `controller/tests/controller/size.rs` showed it.

- **Too loose.** Grants and releases were not counted, nor edits that had been accepted and not yet written. So a snapshot could outgrow a
  record. The controller would then crash, and so would each successor, whose first act is a snapshot.
- **Too strict.** It went by the last snapshot plus the changes since, so a deletion made a full catalog *fuller*, although the error said to
  delete something. A full catalog also took no new workers, so its jobs could not recover.

Now the sum only says when to look. If it is near the cap, the catalog is measured with the edit applied. Workers may fill it to 7 MB.
Assignments are never refused. By arithmetic, 200,000 tasks that were all accepted before any had a worker could have overflowed it,
so a cluster now runs at most 40,000.

## An edit names only what is to change

One writer judges every edit, so we took edits to be free of races. But some carried a whole value, which the client had read and changed.
A reviewer saw it in `settings` and `stream alter`. Tests that run the commands side by side (`tests/control/races.rs`) lost a confirmed
change within three rounds there, in Kafka's IncrementalAlterConfigs and in `job upgrade --param`. `job start` wrote back the standbys that
it had read, and its `--input-retention` reset an input's limits on size with no race at all. Users, partitions and nodes were sound.

Now an edit lists the fields that it sets, and the controller fills in the rest. That needs no retry, and a node's stale catalog cannot matter.
A release cannot be made so, because only the job's program can make one. It names the revision that it came from, and the command makes it
afresh if that has passed. Comparing the whole catalog's version would have been simpler, but every assignment of a task raises that.

The test for running jobs found one thing more. An upgrade that another overtook waited for its own revision, which no task would ever
run, until its time was up. It now follows the later one, if that keeps what it asked for.

## The shards refuse an old catalog

A node's copy of the catalog can be of any age, and no check of its own helps, because it can be paused between the check and the act. Leases would rest on clocks,
and would stop clients whenever the control shard is down. So the shard decides, as it applies each command, by a small *policy*: a version of the catalog, the deleted streams, the removed jobs, and the
streams that only a job may write. Retention's trims name the version that they follow from, and are refused if the policy is newer.

A change that makes an older catalog harmful is listed in the catalog, under the name of its stream or job, with the shards that it concerns. The controller sends them the policy, through another node if its
own link to a leader is down, and strikes each from the list when it answers. No edit of that name is answered while it is listed, not even with a refusal: "no such stream" would confirm a deletion too.
The list is saved, so a new controller goes on from it, and a dead shard holds up only the streams and jobs that it has. Each leader also sends its shard the policy of its own catalog, which is how the other
shards come to forget what was deleted.

After a restore from backups of different ages, a shard may have seen a higher version than the catalog has. A new controller therefore sends every shard a policy, and skips past any version that is named in a refusal.

## Placement moves as little as it can

A lost task goes to its standby at once. Everything else waits for two calm seconds, so that new standbys' restores do not compete
with the recovery. A planned move first makes the target a standby, and happens only if it narrows the gap between the two workers: adding a fifth
worker to four moves exactly 80 of 400 tasks. One worker's standbys are dealt out in a row, so that its loss is shared by every
worker on the other racks.

## Retention needs a limit on the whole stream

At about 100 MB/s of input and three copies, Kafka's seven days fill 70 GB in four minutes. Kafka's other limit is for each partition,
which suits `charges` badly: one advertiser has 15% of it, so an even share of a budget over 400 partitions would cut the most
important one first. So a stream can also have one budget, [divided among its shards by what they keep](bugs/stream-limit-deletes-far-below-it.md), and on each shard the largest partitions give way first.
An input that a job creates gets 1 GiB, and no limit overtakes a job. Outputs got 4 GiB at first, but nothing holds them for their consumers:
at full rate, an invoicing service that was down for ten minutes would have lost charges. They keep Kafka's defaults, like other streams.
