//! The warning about certificates that will soon expire.
//!
//! Those that were made together expire together, and then no process can make a new connection.

/// How the warning begins.
pub(crate) const SUBJECT: &str = "the certificate of node";
const DAY_S: u64 = 86_400;
const NOTICE_S: u64 = 60 * DAY_S;

/// Takes the id of each process, and when its certificate expires.
pub(super) fn warning(
    expiries: impl Iterator<Item = (u32, Option<u64>)>,
    now_s: u64,
) -> Option<String> {
    let left = expiries.filter_map(|(id, expiry_s)| Some((expiry_s?.saturating_sub(now_s), id)));
    let due = Vec::from_iter(left.filter(|&(left_s, _)| left_s < NOTICE_S));
    let &(left_s, id) = due.iter().min()?;
    let when = match left_s.div_ceil(DAY_S) {
        0 => "has expired".into(),
        1 => "expires within a day".into(),
        days => format!("expires within {days} days"),
    };
    let others = match due.len() - 1 {
        0 => String::new(),
        more => format!(", and {more} more are due"),
    };
    Some(format!(
        "{SUBJECT} {id} {when}{others}. Without one, a process can make no new \
         connection: run `tagline certs` again, replace the folders, and restart each in turn"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_certificate_that_expires_first_is_named_from_sixty_days_before() {
        let expiries = [(1, None), (2, Some(110 * DAY_S)), (3, Some(100 * DAY_S))];
        let on_day = |day| warning(expiries.into_iter(), day * DAY_S).unwrap_or_default();
        assert_eq!(on_day(40), "");
        assert!(on_day(41).starts_with("the certificate of node 3 expires within 59 days. "));
        assert!(on_day(100).starts_with("the certificate of node 3 has expired, and 1 more"));
    }
}
