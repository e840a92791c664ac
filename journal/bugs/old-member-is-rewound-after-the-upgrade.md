# A member from the last release passed for one that had outlived a restore

**Found by** an independent test of the operator's tools on 2027-01-09. Its case is `old-member-is-rewound-after-the-upgrade`.

**How it showed.** A member joined a cluster that the last release had restored, stayed through the upgrade, and then missed its session. Its group had never committed, and was given offset 0.

**Cause.** [The fix for groups that outlive a restore](running-group-skips-records-after-a-restore.md) took every id without the restore's mark for an older one, but the last release gives no marks.

**Fix.** A member does not count if the coordinator finds it in a roster that was logged after the jump, which that record's offset shows. No member without a mark counts once the jump is seven days old, or a day if its group has committed beyond it.

**Test.** `a_member_to_which_the_last_release_gave_an_id_after_a_restore_has_lost_nothing`.
