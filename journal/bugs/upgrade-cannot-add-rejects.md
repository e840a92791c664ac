# The upgrade that adds `Job::rejects` is refused (open)

A record that cannot be decoded stops its task with the advice to use `Job::rejects`. A version that writes them to a new stream is refused, because an upgrade keeps
the job's plan, and the plan lists its outputs. No fix was tried. A new version can instead have a decoder that accepts the record.

**Test.** `known_issue_an_upgrade_cannot_begin_to_write_rejects` in `stream/tests/jobs/upgrades.rs`.
