# Deleted records were served after two moves

**Found by** an independent test of clients on 2027-01-09, by a model that had not written the code. Its case is `deleted-records-are-served-after-two-moves`.

**How it showed.** A partition moved to another node's shard, lost part of a batch to `DeleteRecords`, and moved to a third shard that the first node led. That node served the whole batch.

**Cause.** Its cached tail had outlived both moves, with the first home's start.

**Fix.** That of [seek-jumps-to-the-end-after-a-move](seek-jumps-to-the-end-after-a-move.md): a tail is dropped once its partition has moved.

**Test.** The case.
