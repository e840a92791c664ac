# A slow handover started again for ever

**How it showed.** It was found by reading, in [a review](../reviews/handover-in-pieces.md), and was not seen on a cluster. A move that needed over ten seconds could never end, and its partitions stayed sealed.
A table of 124,000 producers on 64 partitions goes in 12 pieces and 49 MB. Packing and adopting them took 5.6 s in a test build on a busy machine, with no network and no disk.
Each piece also travels to the controller, on to the new home, and to its followers. On links of 100 Mbit/s the first two of those journeys would add about eight seconds.

**Cause.** The client's patience of ten seconds is for a whole call, and all the steps of a move are one call. When it ran out the call was cancelled, and the mover began again with the first piece.
That did no harm while a move had three steps. [With pieces](one-writer-fills-the-producer-table.md#a-crowd-held-up-a-move), every attempt could stop at about the same piece.

**Fix.** Each attempt gets twice as long as the one before, up to a day. Having no limit was rejected, since the limit is what repeats the warning and starts a stalled move from its first step.

**Test.** `a_handover_that_takes_longer_than_the_first_attempt_may_is_finished`, in `crates/controller/src/agent/mover.rs`, fails if the patience does not grow. Its attempts are stand-ins, so it needs no real time.
There is no outside case.

**Cost.** A slow move can stay sealed for up to three times as long as one pass takes, and a new controller starts again at ten seconds. The warning that a move waits comes less and less often.
