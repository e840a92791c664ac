# A user who may only write a stream could not describe it

**How it showed.** In the case `writer-cannot-describe-its-stream`, `tagline stream describe` was refused, although any right over a stream allows knowing its offsets.

**Cause.** The command finds a partition's first offset by a seek, which needed the right to read.

**Fix.** A seek needs any right over the stream. It gives an offset, a stamp and a time, and no record.

**Test.** `a_user_who_may_only_write_a_stream_is_shown_its_offsets`, in `crates/tagline/tests/security/command_line.rs`.

**Cost.** None.
