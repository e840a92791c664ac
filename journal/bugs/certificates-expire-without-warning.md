# Nothing warned before certificates expired

**How it showed.** It was found by reading, and has no case. Certificates that were made together expire together, by default after two years, and no new connection can then be made. `status` did not mention one that had a day left.

**Cause.** Nobody looked at the date.

**Fix.** Each node and worker reports when the certificate that it runs with expires, and `status` warns from 60 days before. A folder that was renewed without a restart is therefore still reported.

**Test.** `status_warns_of_a_certificate_with_one_day_left` in `crates/tagline/tests/security/expiry.rs`, and the test in `crates/metadata/src/status/certificates.rs`.

**Cost.** A node's status and a worker's description each have one more field.
