# An interrupted `restore --node` waited for ever when it was run again

The independent test of the operator's commands on 2027-01-08 found it, with the case `interrupted-node-restore-waits-for-ever`. One machine's command was interrupted while it waited for a third. The other two then finished, and its second run never did.

**Cause.** The first machine counted a caller that had hung up as present.

**Fix.** It drops such callers before it decides that all have come. A command that waits also says what to do if the others have gone on without it.

**Test.** `a_machine_that_was_interrupted_while_it_waited_is_waited_for_again`.
