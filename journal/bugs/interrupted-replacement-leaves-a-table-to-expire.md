# An interrupted replacement left a table to expire

**Found by** the tester of the operator's tools.

**How it showed.** `tagline sql --replace` was ended before the handover. The new keyed output kept `cleanup.policy=delete`, and lost all 3 rows to its retention.

**Cause.** The command made the stream compacted only after it had waited for the handover.

**Fix.** From format 23 on, the policy is part of the edit that begins the replacement. So a stream that cannot be compacted is also refused beforehand.

**Tests.** The case of this name.
