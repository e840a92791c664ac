//! Which operator of a new job takes the place of each of the old one's, if several compute the same.
//!
//! An operator has no counterpart unless something shows which it is.

use std::collections::BTreeSet;

use super::manifest::{Manifest, OperatorEntry};

type Entry<'a> = &'a OperatorEntry<'a>;

/// The counterpart of each old operator.
pub(super) fn counterparts<'a>(
    old: &'a Manifest<'a>,
    new: &'a Manifest<'a>,
) -> Vec<Option<Entry<'a>>> {
    let kind = |it: Entry<'a>| (it.is_named, &it.identity.essence);
    let mut pairs = Vec::new();
    for wanted in BTreeSet::from_iter(old.operators.iter().map(kind)) {
        let akin =
            |job: &'a Manifest<'a>| job.operators.iter().filter(|it| kind(it) == wanted).collect();
        pairs.extend(pair_akin(akin(old), akin(new)));
    }
    let find = |old: Entry<'a>| pairs.iter().find(|it| std::ptr::eq(it.0, old)).map(|it| it.1);
    old.operators.iter().map(find).collect()
}

/// Pairs those before which nothing differs, then those that have most of their marks in common, and last those that
/// leave no choice.
fn pair_akin<'a>(
    mut olds: Vec<Entry<'a>>,
    mut news: Vec<Entry<'a>>,
) -> Vec<(Entry<'a>, Entry<'a>)> {
    let mut pairs = Vec::new();
    while let Some((old, new)) = find_pair(&olds, &news, is_unchanged)
        .or_else(|| find_pair(&olds, &news, |old, new| are_closest((old, new), &olds, &news)))
    {
        pairs.push((olds.remove(old), news.remove(new)));
    }
    let are_twins =
        |all: &[Entry<'_>]| all.array_windows().all(|[a, b]| a.identity.marks == b.identity.marks);
    if olds.len() == news.len() && are_twins(&olds) && are_twins(&news) {
        pairs.extend(olds.into_iter().zip(news));
    }
    pairs
}

fn find_pair(
    olds: &[Entry<'_>],
    news: &[Entry<'_>],
    is_pair: impl Fn(Entry<'_>, Entry<'_>) -> bool,
) -> Option<(usize, usize)> {
    let mut olds = olds.iter().enumerate();
    olds.find_map(|(at, old)| Some((at, news.iter().position(|new| is_pair(old, new))?)))
}

fn is_unchanged(old: Entry<'_>, new: Entry<'_>) -> bool {
    old.identity.detail == new.identity.detail
}

/// Whether each shares more marks with the other than with any of the other's rivals.
fn are_closest((old, new): (Entry<'_>, Entry<'_>), olds: &[Entry<'_>], news: &[Entry<'_>]) -> bool {
    let shared =
        |a: Entry<'_>, b: Entry<'_>| a.identity.marks.intersection(&b.identity.marks).count();
    let most = shared(old, new);
    olds.iter().filter(|it| shared(it, new) >= most).count() == 1
        && news.iter().filter(|it| shared(old, it) >= most).count() == 1
}
