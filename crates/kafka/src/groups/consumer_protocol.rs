//! What a coordinator reads of consumers' subscriptions and assignments. Every version of either
//! starts with its number and a list of topics, and the rest is left alone.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, BufMut, Bytes};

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

/// A subscription with only those of its topics that `is_shown` accepts.
pub fn redact_subscription(subscription: &Bytes, is_shown: impl Fn(&str) -> bool) -> Bytes {
    let Some(topics) = subscribed_topics(subscription) else { return Bytes::new() };
    encode_shown(topics.into_iter().map(|topic| (topic, None)), is_shown)
}

/// An assignment with only those of its topics that `is_shown` accepts.
pub fn redact_assignment(assignment: &Bytes, is_shown: impl Fn(&str) -> bool) -> Bytes {
    if assignment.is_empty() {
        return Bytes::new();
    }
    let topics = assigned_partitions([assignment].into_iter());
    encode_shown(topics.into_iter().map(|(topic, partitions)| (topic, Some(partitions))), is_shown)
}

/// Writes version 0 without the assignor's data, since that and the later fields may name topics too.
fn encode_shown(
    topics: impl Iterator<Item = (Bytes, Option<BTreeSet<i32>>)>,
    is_shown: impl Fn(&str) -> bool,
) -> Bytes {
    let topics = Vec::from_iter(topics.filter(|it| str::from_utf8(&it.0).is_ok_and(&is_shown)));
    let mut bytes = Vec::new();
    bytes.put_i16(0);
    bytes.put_i32(topics.len() as i32);
    for (name, partitions) in topics {
        bytes.put_u16(name.len() as u16);
        bytes.put_slice(&name);
        if let Some(partitions) = partitions {
            bytes.put_i32(partitions.len() as i32);
            partitions.into_iter().for_each(|it| bytes.put_i32(it));
        }
    }
    bytes.put_i32(0);
    bytes.into()
}

fn take_name(rest: &mut Bytes) -> Option<Bytes> {
    let length = usize::from(rest.try_get_u16().ok()?);
    (length <= rest.len()).then(|| rest.split_to(length))
}
