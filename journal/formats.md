# Formats

**Decision.** One number covers all that is stored or sent. Types only grow, and each value is written in the oldest format that can express it. An operator
raises the format when every process can read the new one, and each shard switches at an entry in its log. [docs/formats.md](../docs/formats.md) has the recipe.

## The problem

Each of the first fifteen formats refused the folders and the connections of the one before. So an upgrade meant a new, empty cluster.

## The options

They were weighed by reasoning. Only those in bold were built.

| how old and new bytes coexist | verdict |
| --- | --- |
| Negotiate a version on each connection, as Kafka's clients do | An entry is encoded once, and then stored, replicated and applied by nodes that were not party to any negotiation. |
| Tagged fields that an old reader skips, as in Protocol Buffers | Every hot message pays for tags. And skipping is the danger: an old replica would apply half of a command, and diverge. |
| A copy of each type for each format, with conversions | It is explicit, but one new field copies every type that contains it. |
| Pass the format in use to every encoder | Every caller must know its reader, and a wrong guess writes bytes that nobody asked for. |
| **Mark what is new, and write a value in the oldest format that can express it** | Old values keep their bytes, no folder is converted, and an old reader refuses a new value by its prefix. The developer must keep a feature unused until the raise. The controller and the shards enforce that for edits and commands. |

| who switches | verdict |
| --- | --- |
| The controller, once all can read it | The last restart would silently end the way back, before anyone has seen the new build under a day's load. |
| **An operator, with `tagline format raise`** | One more command, and a cluster can be left in an old format by oversight. A request that needs the new one names the command. |

## An entry in the log is not enough

A follower stores an entry before it applies it, and may get a snapshot instead. So an old build could open a folder that holds new bytes, with no applied switch
to warn it, and take them for damage. Therefore every envelope between nodes carries the sender's format, and a node writes that to its write-ahead log before it
handles the contents. The entry still decides what a shard *does*, since that must change at one index on every replica.

## Keeping it true

The format test records the shape of every type as each format sees it, and fails if a frozen one changes. That cannot see meaning, so a folder of each format
is kept too, of about 34 KB, killed in the midst of billing. CI opens each one and bills on.

## Format 17

An entry packs the items of its publishes: tags and times as differences, and producers by a table. In a unit test of a request with 100 partitions, a batch costs
10 bytes beside its own, where it cost 30. That counts most when batches are small. We did not measure what it saves under load.

## What the upgrades showed

`bench/upgrade` restarts every node and worker with a really different binary, under franz-go at its defaults, and then raises the format. The machine was
shared with builds and other loads, so the times are rough. Every answer was right in every run.

| run | events/s | data | longest wait of a charge, in ms |
| --- | --- | --- | --- |
| at first | 300,000 | in memory | 1,187, at a node's restart |
| with connections reset | 300,000 | in memory | 4,863 |
| staying while producers come (nodes only, twice round) | 100,000 | in memory | 3,612 |
| and not being handed the lead meanwhile (the same) | 100,000 | in memory | 158 |
| all three cures, whole | 300,000 | in memory | **222** in the restarts, **26** in the switch |
| the same, every process restarted, no raise | 1,000,000 | in memory | 424, with a median of 47 |
| the same, five processes of six restarted, no raise | 1,000,000 | on disk | 237 |
| the same, every process restarted, no raise | 500,000 | on disk | 1,473, with a median of 200 on a swamped machine |

The formats cost nothing that we could see. The stalls came from restarting a node at all, which had been timed only with clients that retry quickly.

- **A dead connection.** A client keeps its idle connection across a node's restart. After an orderly close its next write succeeds and the answer never comes, so it
  backs off for 250 ms. Now the connection is reset, the write fails, and it dials at once. We read that in the client's source and took it for the whole cause. It was not.
- **A node that left too soon.** The client's debug log showed that a producer follows a leader hint for one partition at a time. Those that it had not written to within
  the node's last 200 ms needed metadata, which it asks for only every 5 s. Now the node stays until no producer has come for a second, or for five at most.
- **A lead that came back.** While it stayed, its heir handed the lead back to it as the preferred node. Now it tells its peers that it is on probation.

The last three runs ended after 90 s, with `tagline wait` still waiting after a worker's restart. Once that took 49 s. In the run where we looked, the controller was
still moving tasks and standbys. We did not find out why that takes so much longer than emptying the worker, which takes 2 s.
