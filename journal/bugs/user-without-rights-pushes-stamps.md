# A user with no rights could push a shard's stamps an hour ahead

**Cause.** A reader of several shards asks the quiet ones to advance their stamps, and any user was allowed to. No harm was seen to follow.

**Fix.** A user with no grant is refused (`security/src/screen.rs`).

**Test.** `a_user_with_no_rights_cannot_push_stamps_ahead`, in the same file.

**What remains.** A user with any grant can still push the stamps of any shard up to an hour ahead.
