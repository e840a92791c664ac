//! OffsetFetch: the committed offsets of one group, or from version 8 on of several.
//!
//! They come without epochs. A batch's epoch changes every second, and some clients commit a later
//! offset with an earlier record's epoch, which would send the next consumer back.

mod lookup;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use kafka_protocol::ResponseError::{
    self, CoordinatorLoadInProgress, UnknownTopicId, UnstableOffsetCommit,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponseGroup, OffsetFetchResponsePartition, OffsetFetchResponsePartitions,
    OffsetFetchResponseTopic, OffsetFetchResponseTopics,
};
use kafka_protocol::messages::{GroupId, OffsetFetchRequest, OffsetFetchResponse, TopicName};
use tokio::time::Instant;
use uuid::Uuid;

use self::lookup::{Lookup, Offsets, Wanted};
use super::{RequestContext, code_of};
use crate::error::CloseReason;
use crate::leader_epoch::NO_EPOCH;
use crate::response_budget::COPY_PATIENCE;

/// The first versions that ask about several groups, and that name topics by id.
const GROUPS_VERSION: i16 = 8;
const TOPIC_ID_VERSION: i16 = 10;
const CONCURRENT_GROUPS: usize = 64;
/// Once an answer has this much, its further groups are told to ask again.
const MAX_COPIED_BYTES: usize = 16 << 20;

/// The partitions of each topic, in order and without repeats. A topic has either its name or its id.
type Topics = BTreeMap<(TopicName, Uuid), Vec<i32>>;

/// What is asked about one group.
struct Question {
    group: GroupId,
    /// The topics as the client names them, unless it wants all.
    topics: Option<Topics>,
    /// Those that are known here, by name.
    wanted: Option<Wanted>,
    /// The ids that were not known when the question came.
    unknown: BTreeSet<Uuid>,
}

pub async fn serve(
    call: &RequestContext<'_>,
    request: OffsetFetchRequest,
) -> Result<OffsetFetchResponse, CloseReason> {
    let requires_stable = request.require_stable;
    let questions = questions_in(call, request);
    let mut begun = Vec::new();
    for lot in questions.chunks(CONCURRENT_GROUPS) {
        let lookups = lot.iter().map(|it| Lookup::begin(call, &it.group, it.wanted.as_ref()));
        begun.extend(join_all(lookups).await);
        // A lookup that is refused waits for nothing.
        tokio::task::coop::consume_budget().await;
    }
    let mut bytes = 0;
    for lookup in &mut begun {
        match lookup {
            Ok(_) if bytes >= MAX_COPIED_BYTES => *lookup = Err(CoordinatorLoadInProgress),
            Ok(lookup) => bytes += lookup.bytes,
            Err(_) => {}
        }
    }
    let turn = call.broker.answers.turn_to_copy(bytes).await;
    let deadline = turn.as_ref().map(|_| Instant::now() + COPY_PATIENCE);
    let mut groups = Vec::new();
    let mut begun = questions.iter().zip(begun).peekable();
    while begun.peek().is_some() {
        let lot = begun.by_ref().take(CONCURRENT_GROUPS);
        let answers = Vec::from_iter(
            lot.map(|(it, lookup)| it.answer(call, lookup, deadline, requires_stable)),
        );
        groups.extend(join_all(answers).await);
        tokio::task::coop::consume_budget().await;
    }
    // After that error, a member of librdkafka never asks again, and so never starts. After a lost connection it does.
    let has_moved = groups.iter().any(|it| it.error_code == ResponseError::NotCoordinator.code());
    if has_moved && call.caller.library.lock().is_librdkafka() {
        return Err(CloseReason::CoordinatorMoved);
    }
    Ok(match call.version() {
        GROUPS_VERSION.. => OffsetFetchResponse::default().with_groups(groups),
        _ => about_one_group(groups.remove(0)),
    })
}

fn questions_in(call: &RequestContext<'_>, request: OffsetFetchRequest) -> Vec<Question> {
    if call.version() < GROUPS_VERSION {
        let topics = request.topics.map(|topics| {
            merged(topics.into_iter().map(|it| ((it.name, Uuid::nil()), it.partition_indexes)))
        });
        return vec![Question::new(call, request.group_id, topics)];
    }
    let question = |group: OffsetFetchRequestGroup| {
        let topics = group.topics.map(|topics| {
            merged(topics.into_iter().map(|it| ((it.name, it.topic_id), it.partition_indexes)))
        });
        Question::new(call, group.group_id, topics)
    };
    request.groups.into_iter().map(question).collect()
}

fn merged(named: impl Iterator<Item = ((TopicName, Uuid), Vec<i32>)>) -> Topics {
    let mut topics = Topics::new();
    named.for_each(|(topic, partitions)| topics.entry(topic).or_default().extend(partitions));
    for partitions in topics.values_mut() {
        partitions.sort_unstable();
        partitions.dedup();
    }
    topics
}

/// None for an id that no topic has now, as far as the caller may know.
fn name_of(call: &RequestContext<'_>, (name, id): &(TopicName, Uuid)) -> Option<TopicName> {
    match call.version() {
        TOPIC_ID_VERSION.. => {
            Some(TopicName(call.caller.stream_with_id(*id).ok()?.name.clone().into()))
        }
        _ => Some(name.clone()),
    }
}

impl Question {
    fn new(call: &RequestContext<'_>, group: GroupId, topics: Option<Topics>) -> Self {
        let (mut wanted, mut unknown) = (Wanted::new(), BTreeSet::new());
        for (topic, partitions) in topics.iter().flatten() {
            match name_of(call, topic) {
                Some(name) => _ = wanted.insert(name, partitions.clone()),
                None => _ = unknown.insert(topic.1),
            }
        }
        Self { group, wanted: topics.is_some().then_some(wanted), topics, unknown }
    }

    async fn answer(
        &self,
        call: &RequestContext<'_>,
        lookup: Result<Lookup<'_>, ResponseError>,
        deadline: Option<Instant>,
        requires_stable: bool,
    ) -> OffsetFetchResponseGroup {
        let offsets = async { lookup?.finish(call, deadline).await }.await;
        let outcome = offsets.as_ref().map(drop).map_err(|error| *error);
        let (mut offsets, unstable) = offsets.unwrap_or_default();
        let all = if self.topics.is_none() { topics_in(call, &offsets) } else { Topics::new() };
        // The earliest versions have no other place for the group's error than its partitions.
        let is_listed = outcome.is_ok() || call.version() < GROUPS_VERSION;
        let topics = self.topics.as_ref().unwrap_or(&all).iter().filter(|_| is_listed);
        let topics = topics.map(|(topic, partitions)| {
            let name = self.name_looked_up(call, topic);
            let code = code_of(&outcome.and(name.as_ref().ok_or(UnknownTopicId)));
            let mut key = (name.unwrap_or_default().to_string(), 0);
            let answers = partitions.iter().map(|&partition| {
                key.1 = partition;
                let committed = offsets.remove(&key).map(|it| (it.offset, it.metadata));
                let is_unstable = requires_stable && code == 0 && unstable.contains(&key);
                let code = if is_unstable { UnstableOffsetCommit.code() } else { code };
                let (offset, metadata) =
                    committed.filter(|_| !is_unstable).unwrap_or((-1, String::new()));
                OffsetFetchResponsePartitions::default()
                    .with_partition_index(partition)
                    .with_error_code(code)
                    .with_committed_offset(offset)
                    .with_committed_leader_epoch(NO_EPOCH)
                    .with_metadata(Some(metadata.into()))
            });
            OffsetFetchResponseTopics::default()
                .with_name(topic.0.clone())
                .with_topic_id(topic.1)
                .with_partitions(answers.collect())
        });
        OffsetFetchResponseGroup::default()
            .with_group_id(self.group.clone())
            .with_error_code(code_of(&outcome))
            .with_topics(topics.collect())
    }

    /// The name under which a topic's offsets were sought. An id must have had that name both before
    /// and after the search, or the offsets may be those of another topic of that name.
    fn name_looked_up(
        &self,
        call: &RequestContext<'_>,
        topic: &(TopicName, Uuid),
    ) -> Option<TopicName> {
        match self.topics {
            Some(_) => name_of(call, topic).filter(|_| !self.unknown.contains(&topic.1)),
            None => Some(topic.0.clone()),
        }
    }
}

/// The partitions that have offsets, with both the name and the id of each topic.
fn topics_in(call: &RequestContext<'_>, offsets: &Offsets) -> Topics {
    let mut by_space = BTreeMap::<_, Vec<_>>::new();
    for ((topic, partition), committed) in offsets {
        by_space.entry((topic, committed.space)).or_default().push(*partition);
    }
    let topic = |name: &String, space| {
        (TopicName(name.clone().into()), call.broker.topic_id_of(name, space))
    };
    by_space
        .into_iter()
        .map(|((name, space), partitions)| (topic(name, space), partitions))
        .collect()
}

/// The answer in the form that it has before [`GROUPS_VERSION`].
fn about_one_group(group: OffsetFetchResponseGroup) -> OffsetFetchResponse {
    let partition = |it: OffsetFetchResponsePartitions| {
        OffsetFetchResponsePartition::default()
            .with_partition_index(it.partition_index)
            .with_error_code(it.error_code)
            .with_committed_offset(it.committed_offset)
            .with_committed_leader_epoch(it.committed_leader_epoch)
            .with_metadata(it.metadata)
    };
    let topics = group.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.into_iter().map(partition).collect();
        OffsetFetchResponseTopic::default().with_name(topic.name).with_partitions(partitions)
    });
    OffsetFetchResponse::default().with_error_code(group.error_code).with_topics(topics.collect())
}
