# A review of deletions and retention against moves, jobs and groups

| seam | promise | outcome |
| --- | --- | --- |
| A topic is made again, and a group's coordinator has an old catalog | A topic that is made again holds nothing of the old. | [The old offset was given](../bugs/old-offset-in-a-topic-made-again.md). It is fixed, and so are commits that were saved under the old topic. |
| The same, and any node is asked for the topic's end | A query reflects all that was acknowledged. | It gave 0. That has the same cause, and is fixed. |
| A stream is deleted, or a job removed, between two steps of a move | Nothing is written after the confirmation. | It held, by reading: the policy goes to both homes, and each step leaves out what is retired. |
| A job starts on an output that is being moved | Only a job writes its outputs. | It held, by reading: the start is refused, and a later move gives the new home its policy first. |
| A partition moves while a job holds it, or a job starts on one that has moved | Retention never overtakes a job. | It held, by reading: holds travel with the seal, and each home waits for a hold of each reader. |
| A job is removed and started under the same name | A removed job's outputs need `--reprocess`. | It held, by reading: the new job has another id, other spaces and other holders. |
| An upgrade adds an output during a move, or is rolled back | An upgrade keeps state. | It held, by reading: the first is refused, and the output stays in the plan. |

Only the first two rows were run. Drains and removals of nodes against vouching were not reviewed. Idempotent producers have [a review of their own](producers-and-deletion.md).
