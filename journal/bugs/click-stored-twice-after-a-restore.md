# A click was once stored twice after a restore (not repeated)

**Found by** one run of the marathon, whose evidence was not kept. [The review](../reviews/promises-with-sql-and-sinks.md) inferred a fault of the script: librdkafka gives no offset for a batch whose success it deduces, and the script sent such a record again.

**The hunt.** We ran `python -m audit.marathon --rounds 5 --rate 100 --disruptive restore` with the seeds 7101 to 7110, on a development build just after format 22 was opened, and on a busy machine. A run keeps its evidence if anything is wrong.

**Result.** All ten runs kept every promise, through 50 restores and 1.27 million records. That fits the inferred cause, and does not prove it.
