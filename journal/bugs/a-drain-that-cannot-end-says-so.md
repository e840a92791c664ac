# A drain that could not end waited in silence, even after it was undone

**How it showed.** In `a-drain-that-cannot-end-says-so`, the only spare node was dead, and `tagline drain` printed nothing. It also went on waiting after `drain --undo`.

**Cause.** The command looked only at how much the node still held.

**Fix.** When nothing has moved for five seconds, it says what it waits for, and which other nodes or workers are down or being drained. It fails once the drain is undone.

**Test.** `a_drain_that_cannot_end_says_why_and_fails_once_it_is_undone` in `tagline/tests/control/waits.rs`.

**What remains.** The drain is not refused, because the dead node may come back. `status` [warns of it](status-calls-a-distant-cluster-down.md).
