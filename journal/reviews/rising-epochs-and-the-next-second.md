# A review of rising epochs, and of the wait at a restart

The reviewer wrote neither change. One new bug was found and fixed. Another was confirmed, and is now a known issue with a test.

## [Epochs that rise with the shard's clock](../bugs/consumer-skips-after-restore.md) (`6ed5910`, `8f3f54b`)

**Fixed: a librdkafka without epochs could be refused for good.** The fix ended the timeout for any librdkafka whose version was 2.1 or later, but an application can set that version.
On a node that had been restarted, kcat with librdkafka 2.0.2 and `client.software.version=3.0` read nothing from offset 2 in 40 s. Before that fix it was served after ten seconds, and now it is again.
A librdkafka is still refused without limit if it names epoch 0 or uses Fetch 12 or later, which only one that knows epochs does.

**Open: clients stop after `clock accept` has put the time back.** The bug's page has the run, and why the fix stays.

**What held.** Thirteen consumers read six partitions on three nodes: librdkafka 2.1, 2.3, 2.6 and 2.16 and kafka-python, each with its own name and renamed, and Java, franz-go and kcat.
A fourteenth was replaced now and then by another release, which went on from its commits. After each fault a record was written to each partition, so the shards were mostly idle.
Those with 2.16 had `metadata.recovery.strategy=none`, as advised.

| faults | outcome |
| --- | --- |
| Each node restarted, each killed, one paused, and all restarted | Every consumer read every record once. The longest wait was 7.9 s, after the restart of all. |
| A restart of all, six moves of partitions, and clocks that stepped 20 minutes ahead and back, with a restart after each step | Every consumer read every record. Java and franz-go repeated their first five and six records at the restart of all, which probably came before their first commit. They are not told rising epochs. |

Both cases of a restore with an old librdkafka still hold. Sarama was not run: by its name, or by having none, it is neither refused nor told rising epochs.

**Limits that were found by reading.**

- A rising epoch saturates after 512 to 1,024 moves of one partition, depending on the date. A consumer that then reconnects is refused.
- A restore that undoes a leap of the clocks, or the first setting of clocks that stood at 1970, lowers these epochs too, with the same stall.
- A client of an unknown name must open all its connections alike. If it is taken for franz-go where it asks for metadata and not where it fetches, it is never told a rise. No such client is known.

**The deadlock of librdkafka 2.16 is no likelier in CI.** No consumer there is renamed. The only one in the repository is in `renamed-consumer-skips-after-restore`, which uses 2.6 and is not in CI.
A 2.16 that gives its version is told the same epochs as before, and so has no new reason to check.

## [The wait for the next second](../bugs/restore-within-a-second.md) (`a66cb2d`)

No attempt broke it.

- The wall clock is read once, and the sleep is by the monotonic clock. A frozen or stepped wall clock cannot make it longer than a second. A node whose clock went back ten minutes during the wait started and served its records.
  Such clocks can keep the new history from being in a later second, as they could before.
- SIGTERM, SIGINT and SIGHUP during the wait ended the process at once, and its folder was unchanged. It has not yet opened the store, so it has nothing to hand over.
- `restore-within-a-second` held, with and without `in-place`.
- The tests of `control`, `durability`, `kafka`, `security` and `versions` passed on an overloaded machine. A search of those, the chaos runs, the audit and `deploy` found no limit on a restart that one more second would threaten.
  The longer suites were not run.

## Tests that were changed or removed

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `a_consumer_that_has_not_heard_of_its_leader_is_refused_for_long_but_not_for_ever` | Yes. It demanded that a client with another epoch be served unchecked, which was the bug. | Stricter about safety: 600 s of refusals, in place of ten. Such a client must be served once it names its leader's epoch. One that names none must still be served after ten seconds if its library is unknown. **It had lost that demand for a librdkafka, which hid the bug above.** The new test restores it for those that may know no epochs. |
| `a_consumer_that_sleeps_after_every_fetch_is_not_refused_for_ever` | Two of its three rows were, for the same reason. | The first row is unchanged. The row without an epoch moved to the test of unknown clients, with the same times. |
| The two expected failures in `validation.rs` | No. They are fixed. | Both are plain tests now, with more clients and 600 s. The first now names 2.6, which its comment always meant. What it showed for 2.16 remains an expected failure with the same fetches. |
| The five tests of `fresh_copy.rs` | No, but the code that they tested is gone. | As strict. Each way of putting a backup in place now leads to the same wait, which depends on no file. The case still copies a backup, and CI runs it. Two demands were dropped on purpose: that an ordinary restart does not wait, and that the wait lasts a full second. The next second is all that a batch's epoch needs. CI does not run `in-place`, for which the node runs the same code. |
