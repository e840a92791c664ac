# A backup gave an administrator password hashes

**Found by** an independent test of the documented promises, by a model that had not written the code.

**How it showed.** By reading: no user may see a password's hash or a sink's password, yet an administrator could take a backup, which holds both.

**Cause.** A backup copies the catalog's log, which users cannot otherwise read.

**Fix.** Nodes refuse backups to users. Leaving the secrets out would give a backup that restores no logins and no sinks.

**Test.** `only_a_member_takes_a_backup_because_it_holds_the_password_hashes`, in `crates/tagline/tests/security/reports.rs`.

**Cost.** Backups that ran as a user now need a member's certificate.
