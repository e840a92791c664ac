//! The partitions that a fetch is about.
//!
//! A client may open a session, after which requests name only the partitions whose offsets have
//! moved, and answers only those with news. A session belongs to its connection, and counts in
//! that connection's [share](crate::request_budget). A client that connects again starts another.

use std::collections::HashMap;

use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::fetch_request::FetchPartition;
use kafka_protocol::messages::{FetchRequest, TopicName};
use uuid::Uuid;

use super::{TOPIC_ID_VERSION, Topic, Want};
use crate::api::ClientContext;
use crate::broker::{Found, tag_of};
use crate::rope::Rope;

const MAX_PARTITIONS: usize = 100_000;
const MAX_PARTITION_BYTES: usize = 4 << 20;
/// A topic's name is hashed and compared for each of its partitions. No real one is half as long.
const MAX_NAME_BYTES: usize = 512;

/// The epochs of a request that wants no session, and of one that wants a new one.
const SESSIONLESS: i32 = -1;
const OPENING: i32 = 0;
/// A connection has one session at most, so all can have the same id.
const ID: i32 = 1;
/// Stands for a negative offset: it too is beyond the end.
const NO_OFFSET: u64 = u64::MAX;

#[derive(Default)]
pub struct Session {
    pub(super) wants: Vec<Want>,
    /// The index in `wants` of the partition that is served first.
    pub(super) turn: usize,
    /// What the next request must have. None if the session ends with this one.
    next_epoch: Option<i32>,
    /// Indices in `wants`, in a session that lasts.
    places: HashMap<(Topic, i32), usize>,
    /// Whether its topics are named by id.
    has_ids: bool,
    catalog_version: u64,
}

impl Session {
    /// The session that `request` opens or continues.
    pub(super) fn of(
        caller: &ClientContext<'_>,
        earlier: Option<Self>,
        request: &FetchRequest,
        version: i16,
    ) -> Result<Self, ResponseError> {
        let has_ids = version >= TOPIC_ID_VERSION;
        let forgotten = request.forgotten_topics_data.iter().map(|it| &it.topic);
        let mut names = request.topics.iter().map(|it| &it.topic).chain(forgotten);
        if names.any(|name| name.len() > MAX_NAME_BYTES) {
            return Err(InvalidRequest);
        }
        let catalog_version = caller.broker.host.catalog.borrow().version;
        let count: usize = request.topics.iter().map(|topic| topic.partitions.len()).sum();
        let mut session = match request.session_epoch {
            OPENING if count <= MAX_PARTITIONS => Self { next_epoch: Some(1), ..Self::default() },
            OPENING | SESSIONLESS => Self { wants: Vec::with_capacity(count), ..Self::default() },
            epoch => {
                let found = earlier.filter(|it| it.wants.len() <= MAX_PARTITIONS);
                let found = found.filter(|_| request.session_id == ID);
                let mut session = found.ok_or(FetchSessionIdNotFound)?;
                if session.next_epoch != Some(epoch) {
                    return Err(InvalidFetchSessionEpoch);
                } else if session.has_ids != has_ids {
                    return Err(FetchSessionTopicIdError);
                }
                session.next_epoch = Some(epoch.checked_add(1).unwrap_or(1));
                session.forget(request);
                session.look_up_again(caller, catalog_version);
                session
            }
        };
        (session.catalog_version, session.has_ids) = (catalog_version, has_ids);
        for asked in &request.topics {
            let topic = session.topic(&asked.topic, asked.topic_id);
            let stream = look_up(caller, &topic);
            asked.partitions.iter().for_each(|it| session.note(&topic, &stream, it));
        }
        Ok(session)
    }

    /// About how much memory it takes. The names of real topics are shared by their partitions.
    pub fn memory_bytes(&self) -> usize {
        let unknown = self.wants.iter().filter(|it| it.tag.is_err()).count();
        self.wants.capacity() * size_of::<Want>()
            + self.places.capacity() * size_of::<((Topic, i32), usize)>()
            + unknown * MAX_NAME_BYTES
    }

    pub(super) fn is_lasting(&self) -> bool {
        self.next_epoch.is_some()
    }

    pub(super) fn id(&self) -> i32 {
        if self.is_lasting() { ID } else { 0 }
    }

    fn topic(&self, name: &TopicName, id: Uuid) -> Topic {
        // A name is copied, so that the session does not keep each request's buffer in memory.
        if self.has_ids { Topic::Id(id) } else { Topic::Name(TopicName(name.to_string().into())) }
    }

    fn note(&mut self, topic: &Topic, stream: &Found, asked: &FetchPartition) {
        let offset = asked.fetch_offset.try_into().unwrap_or(NO_OFFSET);
        let max_bytes = (asked.partition_max_bytes.max(0) as usize).min(MAX_PARTITION_BYTES);
        if self.is_lasting() {
            let key = (topic.clone(), asked.partition);
            let place = *self.places.entry(key).or_insert(self.wants.len());
            if let Some(want) = self.wants.get_mut(place) {
                (want.offset, want.max_bytes) = (offset, max_bytes);
                return;
            }
        }
        self.wants.push(Want {
            topic: topic.clone(),
            partition: asked.partition,
            offset,
            max_bytes,
            tag: tag_of(stream, asked.partition),
            standing: None,
            confirmed_end: None,
            is_past_last_record: false,
            records: Rope::default(),
            told: None,
        });
    }

    fn forget(&mut self, request: &FetchRequest) {
        for forgotten in &request.forgotten_topics_data {
            let topic = self.topic(&forgotten.topic, forgotten.topic_id);
            for &partition in &forgotten.partitions {
                let Some(place) = self.places.remove(&(topic.clone(), partition)) else {
                    continue;
                };
                self.wants.swap_remove(place);
                if let Some(moved) = self.wants.get(place) {
                    self.places.insert((moved.topic.clone(), moved.partition), place);
                }
            }
        }
    }

    /// An error lasts for one answer, and a tag for one version of the catalog.
    fn look_up_again(&mut self, caller: &ClientContext<'_>, catalog_version: u64) {
        let is_current = self.catalog_version == catalog_version;
        for want in self.wants.iter_mut().filter(|want| !is_current || want.tag.is_err()) {
            want.tag = tag_of(&look_up(caller, &want.topic), want.partition);
        }
    }
}

/// A stream to read. Clients look for new partitions only every few minutes, or after an error. So
/// when their number has changed, one fetch fails.
fn look_up(caller: &ClientContext<'_>, topic: &Topic) -> Found {
    let stream = topic.find(caller)?;
    match caller.widths.lock().insert(stream.space, stream.partitions()) {
        Some(before) if before != stream.partitions() => Err(NotLeaderOrFollower),
        _ => Ok(stream),
    }
}
