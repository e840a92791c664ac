//! Moving writers and local tags, and finding tags that have moved, through a [`Client`].

use std::collections::BTreeMap;

use super::Client;
use crate::validation::MAX_OPERATION_TAGS;
use crate::{Answer, Failure, Move, Query, Seek, ShardId, SliceMeta, Tag, TagInfo};

impl Client {
    /// Carries out a move, or finishes one that was begun. After [`Failure::Unknown`] it must be
    /// tried again, since its writers and producers may be waiting. The client's patience is for
    /// all the steps together, and each call starts from the first, so give the next call more.
    pub async fn relocate(&self, what: Move) -> Result<(), Failure> {
        let answer = self.request(move |task, caller| {
            task.calls.insert(task.session.relocate(what), caller);
        });
        answer.await?.map(drop)
    }

    /// For each tag, every home that it has had, oldest first, with its state there.
    pub async fn trace(&self, tags: &[Tag]) -> Result<Vec<Vec<(ShardId, TagInfo)>>, Failure> {
        let mut trails = vec![Vec::new(); tags.len()];
        let mut leads: Vec<_> = tags.iter().map(|tag| tag.anchor()).zip(0..).collect();
        while !leads.is_empty() {
            let mut by_shard = BTreeMap::<ShardId, Vec<usize>>::new();
            leads.drain(..).for_each(|(shard, at)| by_shard.entry(shard).or_default().push(at));
            let mut calls = Vec::new();
            for (&shard, places) in &by_shard {
                calls.extend(places.chunks(MAX_OPERATION_TAGS).map(|places| {
                    let question = Query::Describe(places.iter().map(|&at| tags[at]).collect());
                    (shard, places, self.call(shard, question))
                }));
            }
            for (shard, places, call) in calls {
                let Answer::Tags(infos) = call.await? else { return Err(Failure::Unknown) };
                for (&at, info) in places.iter().zip(infos) {
                    leads.extend(info.moved_to.map(|to| (to, at)));
                    trails[at].push((shard, info));
                }
            }
        }
        Ok(trails)
    }

    /// The oldest retained slice of a local tag, given its [survey](Client::survey).
    pub async fn first(&self, info: &TagInfo) -> Result<Option<SliceMeta>, Failure> {
        self.seek(info.tag.anchor(), info.tag, Seek::Stamp(info.trimmed.plus(1))).await
    }

    /// The state of each local tag, as if it had had one home all along.
    pub async fn survey(&self, tags: &[Tag]) -> Result<Vec<TagInfo>, Failure> {
        let whole = |trail: Vec<(ShardId, TagInfo)>| {
            let whole = trail.into_iter().map(|it| it.1).reduce(TagInfo::followed_by)?;
            Some(TagInfo { trimmed: whole.gone_through(), ..whole })
        };
        self.trace(tags).await?.into_iter().map(|it| whole(it).ok_or(Failure::Unknown)).collect()
    }
}
