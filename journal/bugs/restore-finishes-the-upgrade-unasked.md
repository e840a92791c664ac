# A restore finished the upgrade unasked

An independent test of the operator's tools found it on 2027-01-09, with the case `restore-finishes-the-upgrade-unasked`. A backup from the middle of an upgrade was restored. The old release's workers then did no work, and its nodes refused the directories.

**Cause.** A restored cluster got the newest format, as any new cluster does.

**Fix.** It gets the last release's format, unless the source's catalog or one of its shards had a later one. A backup's manifest now also takes its format from the shards' states, since the command's topology may be out of date.

**Test.** The case itself.
