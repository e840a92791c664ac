# Outputs that were there before their job

A task writes only on its own shard, but people create topics and start consumers before the job. Those topics are then on the
wrong shards, or differ in width.

1. **Refuse the job, and say which topic to delete.** This was first. It is safe, and it is how most newcomers met the job.
2. **If the topic is empty, give it other tags in the catalog.** This came next, and it lost records. The command looked, and then
   edited. A record that was acknowledged in between, or later by a node with an old catalog, lay in a tag that no longer had a name.
   We saw the gap and wrote "do not write to one while its job is starting". That was the wrong answer: an acknowledgement has no small print.
3. **Have each shard close the old tags if they are empty, and then edit.** Not built. It needs a new command, and a way to reopen
   the tags if one shard says no or the command dies.
4. **Only add partitions, and move them as a growing cluster does.** This is built (`dataflow/src/plan/existing_outputs.rs`). The log seals a
   tag and carries its offsets and its producers' numbers along, so emptiness no longer matters and nobody asks about it.

`tests/kafka/outputs.rs` starts writing to five empty topics the moment that the first of them changes. With the second option it failed
6 runs of 6; in the one that we read, three topics had lost all that was acknowledged. With the fourth it passed 6 of 6.

The price: an output cannot shrink, and a partition cannot return to a shard that it has left. `job start` refuses both, and says what to do.
