# A job's wiring is recorded

Each task derived its routing from the job's code, and an upgrade compared only the job's shape, which does not say what feeds what. Accepted upgrades therefore
[reset totals](bugs/added-output-resets-totals.md) and [exchanged events](bugs/reordered-operators-get-each-others-events.md).

| Option | Outcome |
| --- | --- |
| Add the missing facts to the shape. | The shape is fingerprinted, so every running job would have stopped. |
| Renumber shuffles to match the old release. | Not tried. A refusal is enough, since no document promises that operators may change places. |
| **Keep a typed `Wiring` beside the shape.** | Chosen. It has the sources of each shuffle, state and output, and which shuffles route by partition. |

Jobs from before format 21 have no record. At first their old wiring was guessed from the new code, and a test soon found [two](bugs/sink-moved-aside-resets-totals-of-an-old-job.md)
[ways](bugs/join-from-the-last-release-swaps-its-sides.md) in which the guess was wrong. It now comes from the running version's code if the program lists that. Demanding that code for every such upgrade
would have been safest, but would have refused programs that follow the released documents, so it is demanded only where the shape is known to be ambiguous.
That still let two changes through: a window that gained or lost an existing input, and a `connect` that swapped two streams of one type. So after 0.5.0 the code is always demanded, and both guesses are deleted.
Billing's first version, whose code is gone, is the one exception: its successors state that they are wired like it.

`each_upgrade_and_rollback_is_refused_or_changes_no_earlier_output` mutates generated jobs with and without a record, while their tasks are replaced one at a time.
