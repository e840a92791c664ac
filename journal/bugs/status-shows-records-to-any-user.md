# The status showed a rejected record to any user

**Found by** an independent test of a secured cluster, by a model that had not written the code. Its case is `status-shows-records-to-any-user`.

**How it showed.** A user with no rights read a card number in `status`, `job show --json` and `/api/overview`.

**Cause.** Workers' heartbeats carry decoders' errors and panic messages, and nodes gave the heartbeats to every user.

**Fix.** `Viewer` (`metadata/src/viewer.rs`) treats all such text as the record itself. The node replaces it unless the user may read the stream or, for a task's error, all of the job's inputs. Stripping values where errors are made cannot work, because a job's own code makes some of them.

**Test.** `a_rejected_record_is_quoted_only_to_those_who_may_read_it_and_is_escaped`, in `crates/tagline/tests/security/reports.rs`.

**Cost.** The console surveys the cluster once for each restricted user who is watching, instead of once for all.
