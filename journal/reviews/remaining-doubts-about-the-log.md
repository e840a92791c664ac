# Remaining doubts about the log and Kafka's API

A model went through these known bugs on 2027-01-09. The judgements come from reading, except where a run is named.

## A retry by a producer that has started afresh

No fix is possible for most of this. A restarted producer, like a Java producer that has used up its 32,768 epochs, asks for a new id and names no earlier one.
Its requests are, byte for byte, those of a second producer with equal events, whose records must be stored. A rule that dropped one would drop the other.

A producer under another login keeps its id, but the same requests can come from a user who has [guessed that id](../bugs/borrowed-producer-id-drops-records.md).
To recognise the retry would let that user have another's records dropped, and a loss is worse than a repeat.

A retry into a topic that was made again is no bug. The first copy went with the deleted topic, so the record is stored once.

## librdkafka's false truncation

The [race](../bugs/false-truncation.md) is inside the client: it compares the answer with a position that it reached after it had asked.
The new leader gets the same question from a consumer that must be sent back, and from one whose old leader's thread is about to deliver. The request has no position, so no answer suits both.
Waiting longer only makes the race rarer. Always answering with the partition's end would remove it, but consumers would then skip records after data directories are copied back, which is worse than reading some again.

## A machine that is restored with its memory

No rule among the nodes can notice it once all who heard the machine are gone. [Its page](../bugs/machine-restored-with-its-memory.md) gives two histories that no survivor can tell apart, and a test runs one of them.
A hypervisor's generation id would help only where there is one, and was not tried. Nor were checksums of whole files, which matter only if someone also mixes the files of both histories.

## A replica that has diverged

A [trial](../bugs/diverged-replica-serves.md) was built earlier and failed, and its test still runs as an expected failure. No fix can be whole, since the memory that is wrong can also change an answer after any check.

## Copies without a checksum from end to end

Every page on both disks, and every frame between them, has a checksum. So a copied slice can change only in a node's memory, which is the fault above, and which the guarantees assume away.
A checksum that is stored with each slice would narrow that, and was not tried. Nor was a way for a halted replica to take back slices that it has copied.
A copied page has since been given [a checksum of its own](../bugs/copied-slice-changes-unnoticed.md).

## An index that is damaged on every replica

This has since been [fixed in part](../bugs/damaged-index-loses-intact-records.md). The intact slices could be found only by parsing segments without their index, and a table's moved slices have no headers to parse.
It takes the same range damaged on every replica, and an operator's confirmation. [Failed reads](../bugs/passing-read-errors-destroy-intact-records.md) no longer lead to it.

## A click that was stored twice, and a reading that ended out of range

Neither can be proven now, since the marathon kept no acknowledgement and [the reading](../bugs/last-reading-races-retention.md) gave no offsets. Both checkers have since been changed to tell their own mistake from the system's.
`tagline chaos --grow --seed 7312003` was run once more, on a machine with a load of about 90, and passed.
