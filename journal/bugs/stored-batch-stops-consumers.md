# A batch was stored that Java and franz-go could never get past

**How it showed.** In the case `stored-batch-stops-consumers`, a zstd frame with a window of 2 GiB and a gzip member with a name of 600 bytes were acknowledged, and stopped those consumers for good.

**Cause.** Our decoders took both. The zstd library overlooks the window of a frame that states its size, and the gzip library allows longer names than Go's does.

**Fix.** A batch is refused as corrupt if its zstd window is over 128 MiB, or its gzip name or comment is over 511 bytes.

**Test.** `a_zstd_window_that_the_java_client_cannot_read_is_refused` and `a_gzip_name_or_comment_that_go_cannot_read_is_refused`, in `crates/batch/tests/batches/main.rs`.

**Cost.** None for real producers: zstd's highest level uses a window of 128 MiB.
