# A panic after a shuffle does not name the input record (open)

The error gives the shuffle, its tag and the event's offset there, where the guide promises a stream, a partition and an offset. A shuffled event does not carry its origin. No fix was tried.

**Test.** `known_issue_a_panic_after_a_shuffle_names_only_its_place_in_the_shuffle` in `tagline/tests/control/jobs.rs`.
