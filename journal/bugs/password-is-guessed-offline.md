# A stranger could test guesses at a password offline

**How it showed.** In the case `password-is-guessed-offline`, two unfinished SCRAM logins were enough to pick an administrator's password from 200 guesses.

**Cause.** A name without an account gets a decoy salt, so that it looks like any other. That salt was a MAC of the name under the first account's server key, which follows from its password.

**Fix.** The key is 32 random bytes in the catalog. The first controller sets it before it takes any edit, and no user is shown it.

**Test.** `the_salt_of_an_unknown_name_follows_from_the_clusters_key_and_from_no_password` in `crates/security/src/sasl.rs`, and `the_first_decoy_key_stays_and_no_user_is_shown_it` in `crates/controller/tests/controller/users.rs`.

**Cost.** The catalog has one more field, in format 16.
