# Commands printed other bytes than were stored

**How it showed.** In `commands-print-other-bytes-than-were-stored`, `stream read --json` and `log read` printed two different values alike.

**Cause.** Bytes that are not UTF-8 were replaced by U+FFFD.

**Fix.** `log read` and `log last` print the bytes as they are. In JSON, a key, value or header that is not UTF-8 is an object, `{"base64": "…"}`.

**Test.** `bytes_that_are_not_text_are_printed_unchanged_or_as_base64` in `tagline/tests/control/printing.rs`.

**Cost, and what remains.** A script may meet an object where it used to get a damaged string. The web console's preview shows such bytes with escapes, and says so (`a_preview_shows_no_character_that_was_not_stored` in `console/src/browse.rs`).
