//! Comparing the names of tables, columns and fields.

/// Whether two names differ at most in the case of their letters, in any alphabet.
pub(crate) fn is_same_name(one: &str, other: &str) -> bool {
    match one.is_ascii() && other.is_ascii() {
        true => one.eq_ignore_ascii_case(other),
        false => one.to_lowercase() == other.to_lowercase(),
    }
}
