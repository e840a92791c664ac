//! What a coordinator reads of consumers' subscriptions and assignments. Every version of either
//! starts with its number and a list of topics, and the rest is left alone.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};

/// The topics in a subscription, unless it is malformed.
pub fn subscribed_topics(subscription: &Bytes) -> Option<BTreeSet<Bytes>> {
    let mut rest = subscription.clone();
    rest.try_get_i16().ok()?;
    (0..rest.try_get_i32().ok()?).map(|_| take_name(&mut rest)).collect()
}

/// The partitions in any of these assignments, as far as they are well formed.
pub fn assigned_partitions<'a>(
    assignments: impl Iterator<Item = &'a Bytes>,
) -> BTreeMap<Bytes, BTreeSet<i32>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    let mut take = |mut rest: Bytes| {
        rest.try_get_i16().ok()?;
        for _ in 0..rest.try_get_i32().ok()? {
            let partitions = all.entry(take_name(&mut rest)?).or_default();
            for _ in 0..rest.try_get_i32().ok()? {
                partitions.insert(rest.try_get_i32().ok()?);
            }
        }
        Some(())
    };
    assignments.for_each(|it| _ = take(it.clone()));
    all.retain(|_, partitions| !partitions.is_empty());
    all
}

fn take_name(rest: &mut Bytes) -> Option<Bytes> {
    let length = usize::from(rest.try_get_u16().ok()?);
    (length <= rest.len()).then(|| rest.split_to(length))
}
