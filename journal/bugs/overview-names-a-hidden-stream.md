# The overview named a hidden stream

**Found by** an independent test of a secured cluster, by a model that had not written the code. Its case is `overview-names-a-hidden-stream`.

**How it showed.** A warning about damaged records gave a stream's name to a user with no rights.

**Cause.** The console made one overview from the node's whole catalog, and gave it to everyone.

**Fix.** It makes the status from the catalog as its [viewer](status-shows-records-to-any-user.md) may see it.

**Test.** Only the case shows it.
