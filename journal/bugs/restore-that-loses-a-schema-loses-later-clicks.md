# A restore that lost a schema lost later clicks

Fixed. It was found by the review of older known issues (KI-5), and the case is [`restore-that-loses-a-schema-loses-later-clicks`](../../tests/cases/restore-that-loses-a-schema-loses-later-clicks).

**How it showed.** A tracker ran on with a schema that was registered after the backup. All 20 of its acknowledged clicks were rejected, and importing the schema charged none.

**The cause.** The registry answered that the id did not exist, although it could only know that it lacked it.

**The fix.** For an id that the lost history can have given out, the registry neither finds nor denies (`registry/src/absence.rs`). The task waits, `status` says for what, and an import or `settings --give-up-schema` ends the wait. Waiting had been [declined](../schema-registry.md#an-id-that-a-restore-has-lost) for want of those two things.

**The test** is `an_id_that_a_restore_may_have_lost_is_in_no_absence_until_it_is_given_up` in that file.

**The cost, and what is left.** After a restore, a damaged record with an id in that range, or with any guid, stops its task until an operator acts. The time of the backup is not known to the registry, so the range is every id that the clock had reached. 
Ids up to a million at first counted only if the registry had one of those, so records were still rejected if a cluster's first import came after its last backup (KI-118). From format 23 on, such a record waits too.
The exception was there because most keys that are binary numbers begin like such an id. So the registry now calls the id *unlikely*, and only a key of eight bytes is then read as it is. That leaves one case: an Avro key of just that length under a lost schema, beside a value that needs none.
The tests are `a_restore_may_have_lost_the_first_id_that_was_imported`, and the case [`restore-that-loses-the-first-import-loses-clicks`](../../tests/cases/restore-that-loses-the-first-import-loses-clicks).

A tester then broke the first rule for keys in both directions. A tombstone whose digest began with the byte 1 stopped a job, so a guid at the start of a key is never waited for, and billing and tables without a key ask for no key's schema at all. A sink rejected rows whose id was only in a key of a lagging schema, so it now waits unless the value has the key's columns.
