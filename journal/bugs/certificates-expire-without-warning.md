# Nothing warns before certificates expire (open)

Neither `status` nor a node's log mentions a certificate that has one day left. Those that were made together expire together, by default after two years, and no new connection can then be made. No fix was tried.

**Test.** `known_issue_a_certificate_with_one_day_left_causes_no_warning` in `tagline/tests/security/expiry.rs`.
