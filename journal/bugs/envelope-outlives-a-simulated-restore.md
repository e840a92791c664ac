# A message outlived a simulated restore (a fault of the simulator)

**Found by** a sweep at 0.5.0: `restore` seed 15618613314027 did not recover.

**Trace.** `tagline recover` had run in the history that the restore undid. Node 2 sent node 3 an envelope that named that recovery, at 7.6905 s. At 7.6916 s all nodes were killed, and started on their old disks in the same instant.
The envelope reached the restored node 3 at 7.7013 s. It told the others, two nodes exited as given up, and the rest waited for a recovered log that no disk had.

**Cause.** The simulator delivers an envelope to whichever process a node has by then, which is stricter than TCP and has found real bugs. Here the sender, the receiver and every possible relay had died, and no connection outlives both its ends.

**Fix.** The scenario loses the envelopes that are on their way when it restores all nodes. Ordinary restarts still get old envelopes.
