//! What a user may ask of the log and of the catalog, on the log's own protocol.
//!
//! Only what is listed here passes. No user, not even an administrator, can fence a writer, append
//! a marker, trim, or pose as a worker. Nor can one read the catalog's tag or take a backup, which both
//! hold password hashes and sinks' passwords.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tagline_batch::{Batch, Compression, Unpacker};
use tagline_log::protocol::{EndReason, NodeQuery, Reply, Request, RequestId, Response};
use tagline_log::transaction::STAGING_SPACE;
use tagline_log::{Authorization, Command, Operation, PublishItem, Query, Refusal, Stamp, Tag};
use tagline_metadata::protocol::{self, decode, encode};
use tagline_metadata::{
    Account, CATALOG_TAG, Catalog, LookupReply, LookupRequest, Rejection, Right, STATE_REFUSAL,
    SchemaQuery, Stream,
};
use tokio::sync::watch;

use crate::authenticator::owner_of;

/// How far ahead of the clock a reader may ask for a stamp. The node has it wait until that stamp is nearly due.
const HORIZON: Duration = Duration::from_secs(3600);
/// The largest batch that Kafka's consumers are sure to be served.
const MAX_BATCH_BYTES: usize = 4 << 20;

pub(crate) struct Authorizer {
    account: Arc<Account>,
    catalog: watch::Receiver<Catalog>,
}

impl Authorizer {
    pub fn new(account: Arc<Account>, catalog: watch::Receiver<Catalog>) -> Self {
        Self { account, catalog }
    }

    pub fn judge(&self, mut request: Request) -> Authorization {
        if let Request::Call(_, _, Operation::Command(Command::Publish(items))) = &mut request {
            let owner = owner_of("log", &self.account.name);
            items.iter_mut().flat_map(|it| &mut it.parts).for_each(|it| it.serial.owner = owner);
        }
        let refusal = match &request {
            Request::Ping
            | Request::DeferAnswer(_)
            | Request::Credit(..)
            | Request::Unsubscribe(_) => None,
            Request::Inquire(_, NodeQuery::Topology | NodeQuery::Status) => None,
            Request::Inquire(
                id,
                NodeQuery::Survey
                | NodeQuery::Recover(_)
                | NodeQuery::StepDown
                | NodeQuery::Ends(_)
                | NodeQuery::PrepareToStop
                | NodeQuery::Skip(..)
                | NodeQuery::SkipAcknowledged(_)
                | NodeQuery::Milestones(_),
            ) => (!self.account.is_administrator())
                .then_some(Response::Reply(*id, Reply::Owner(None))),
            Request::Inquire(id, NodeQuery::NoShardsFrom { .. } | NodeQuery::Backup(..)) => {
                Some(Response::Reply(*id, Reply::Owner(None)))
            }
            Request::Inquire(id, NodeQuery::Owner(question)) => {
                return self.question(*id, question);
            }
            Request::PauseAge(spaces) => return Authorization::Passed(self.pause_age(spaces)),
            Request::Nudge(id, stamp) => {
                return Authorization::Passed(Request::Nudge(*id, self.horizon().min(*stamp)));
            }
            Request::Subscribe(id, wish) => (!wish.tags.iter().all(|it| self.may_read(it.0)))
                .then_some(Response::Ended(*id, EndReason::Forbidden)),
            Request::Call(id, _, operation) if self.is_too_new(operation) => {
                Some(Response::Answer(*id, Err(Refusal::Busy.into())))
            }
            Request::Call(id, _, operation) => (!self.may_call(operation))
                .then_some(Response::Answer(*id, Err(Refusal::Forbidden.into()))),
        };
        refusal.map_or_else(
            || Authorization::Passed(with_true_times(request)),
            Authorization::Answered,
        )
    }

    /// A user can stop the age only of the jobs that wait for a stream which the user may write.
    fn pause_age(&self, spaces: &[u32]) -> Request {
        let catalog = self.catalog.borrow();
        // Only the last is looked up, since this runs on the log's thread.
        let stream = spaces.last().and_then(|&it| catalog.stream_in(it));
        let own =
            stream.filter(|it| it.owner.is_none() && self.account.may(Right::Write, &it.name));
        Request::PauseAge(own.map(|it| catalog.clocks_awaiting(&[it.space])).unwrap_or_default())
    }

    /// Whether it may be about a stream that was created a moment ago, and so should be retried.
    fn is_too_new(&self, operation: &Operation) -> bool {
        let tag = match operation {
            Operation::Query(Query::Describe(tags)) => tags.first().copied(),
            Operation::Command(Command::Publish(items)) => items.first().map(|it| it.tag),
            _ => None,
        };
        tag.is_some_and(|it| it.space() >= self.catalog.borrow().next_space())
    }

    fn may_call(&self, operation: &Operation) -> bool {
        match operation {
            Operation::Query(Query::Describe(tags)) => tags.iter().all(|&tag| self.may_see(tag)),
            Operation::Query(Query::Seek(tag, _)) => self.may_see(*tag),
            Operation::Query(Query::Last(tag)) => self.may_read(*tag),
            Operation::Query(Query::Leader | Query::Time | Query::Clocks) => true,
            Operation::Query(
                Query::List
                | Query::Uptime
                | Query::OlderThan(_)
                | Query::LastThrough(..)
                | Query::OnEveryReplica
                | Query::Name(_)
                | Query::Names(_)
                | Query::Staged(_)
                | Query::Unpublished(_)
                | Query::LastLoss(())
                | Query::Overdue(()),
            )
            | Operation::Command(Command::AcceptClocks(_) | Command::DoubtSeals(_)) => {
                self.account.is_administrator()
            }
            Operation::Command(Command::Publish(items)) => {
                !items.is_empty() && items.iter().all(|it| self.may_write(it.tag) && is_sound(it))
            }
            Operation::Command(Command::Advance(stamp)) => *stamp <= self.horizon(),
            // The leader takes it only for what every replica has lost.
            Operation::Command(Command::AcceptLoss(ranges)) => {
                self.account.is_administrator()
                    && ranges.iter().all(|it| {
                        it.tag.space() == STAGING_SPACE
                            || self.stream_with_records_in(it.tag).is_some()
                    })
            }
            Operation::Command(_) => false,
        }
    }

    /// How far the user may push a shard's stamps. Only a reader of several shards needs to.
    fn horizon(&self) -> Stamp {
        if self.account.grants.iter().all(|it| it.right == Right::Write) {
            return Stamp::ZERO;
        }
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Stamp((now + HORIZON).as_nanos() as u64)
    }

    fn stream(&self, tag: Tag) -> Option<Arc<Stream>> {
        let catalog = self.catalog.borrow();
        catalog.stream_in(tag.space()).filter(|it| it.tag(tag.index()) == Some(tag)).cloned()
    }

    /// The stream that has the tag as a partition, or keeps a partition's survivors or its announcements in it.
    fn stream_with_records_in(&self, tag: Tag) -> Option<Arc<Stream>> {
        let stream = self.catalog.borrow().stream_in(tag.space()).cloned();
        self.stream(tag)
            .or(stream.filter(|it| it.keeps_survivors_in(tag) || it.announcements() == tag))
    }

    /// Tags that are no stream's, such as a job's state, are for those who may read every stream.
    fn may_read(&self, tag: Tag) -> bool {
        let stream = self.stream_with_records_in(tag);
        let name = stream.as_ref().map_or("", |it| &it.name);
        tag.space() != CATALOG_TAG.space() && self.account.may(Right::Read, name)
    }

    /// Whether the user may know where the tag's slices are, if not what is in them.
    fn may_see(&self, tag: Tag) -> bool {
        self.may_read(tag) || self.stream(tag).is_some_and(|it| self.account.may_see(&it.name))
    }

    fn may_write(&self, tag: Tag) -> bool {
        self.stream(tag)
            .is_some_and(|it| it.owner.is_none() && self.account.may(Right::Write, &it.name))
    }

    fn question(&self, id: RequestId, body: &[u8]) -> Authorization {
        use protocol::Request::*;
        let pass = |it| Authorization::Passed(Request::Inquire(id, NodeQuery::Owner(encode(&it))));
        let answer =
            |it| Authorization::Answered(Response::Reply(id, Reply::Owner(Some(encode(&it)))));
        match Some(body).filter(|it| it.len() <= protocol::MAX_REQUEST_BYTES).and_then(decode) {
            Some(Catalog) => pass(CatalogFor(self.account.name.clone())),
            Some(Sightings) => pass(SightingsFor(self.account.name.clone())),
            Some(Schema(query)) => {
                pass(Schema(SchemaQuery { user: Some(self.account.name.clone()), ..query }))
            }
            Some(Lookup(get @ LookupRequest::Get { .. })) => {
                match self.account.may(Right::Read, "") {
                    true => pass(Lookup(get)),
                    false => answer(protocol::Reply::Lookup(LookupReply::Result(Err(
                        STATE_REFUSAL.into(),
                    )))),
                }
            }
            Some(Edit { token, edit }) if self.account.may_edit(&edit) => {
                pass(EditBy { author: Account::clone(&self.account), token, edit })
            }
            Some(Edit { .. }) => answer(protocol::Reply::Edited(Err(Rejection::Forbidden))),
            _ => answer(protocol::Reply::Unreadable),
        }
    }
}

/// Readers trust each slice of a stream to be one valid batch. This runs on the log's thread, so
/// it takes none that would have to be decompressed.
fn is_sound(item: &PublishItem) -> bool {
    Batch::parse(&item.data).is_ok_and(|batch| {
        item.data.len() <= MAX_BATCH_BYTES
            && batch.count() == item.count
            && batch.compression() == Ok(Compression::None)
            && Unpacker::new().validate(batch).is_ok()
    })
}

/// Searches by time trust the time that is declared for a batch, so a user does not choose it.
fn with_true_times(mut request: Request) -> Request {
    if let Request::Call(_, _, Operation::Command(Command::Publish(items))) = &mut request {
        for item in items {
            let validated = Batch::parse(&item.data).and_then(|it| Unpacker::new().validate(it));
            item.time_ms = validated.map_or(0, |it| it.max_timestamp_ms.max(0) as u64);
        }
    }
    request
}

#[cfg(test)]
mod tests {
    use tagline_log::{ShardId, SliceRange};
    use tagline_metadata::{Change, Grant, Retention};

    use super::*;

    /// Whether a command, and a nudge, can push stamps a minute ahead.
    fn pushes(grants: &[Grant]) -> [bool; 2] {
        let grants = grants.iter().cloned().collect();
        let account = Arc::new(Account { name: "ann".into(), secret: None, grants });
        let screen = Authorizer::new(account, watch::channel(Catalog::default()).1);
        let ahead = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60);
        let (id, stamp) = (RequestId(1), Stamp(ahead.as_nanos() as u64));
        let advance = Request::Call(id, ShardId(1), Command::Advance(stamp).into());
        [advance, Request::Nudge(id, stamp)].map(|request| match screen.judge(request) {
            Authorization::Passed(Request::Nudge(_, passed)) => passed == stamp,
            verdict => matches!(verdict, Authorization::Passed(_)),
        })
    }

    #[test]
    fn only_an_administrator_gives_up_lost_records_and_only_those_of_streams() {
        let stream = Stream {
            cleanup: Default::default(),
            has_append_time: false,
            inert_settings: Default::default(),
            name: "clicks".into(),
            space: 100,
            homes: vec![ShardId(1)],
            retention: Retention { ms: None, partition_bytes: None, stream_bytes: None },
            max_batch_bytes: None,
            owner: None,
            former_owner: None,
            is_size_asked_for: false,
            bare_type: None,
            filled_tables: Default::default(),
        };
        let (clicks, mut catalog) = (stream.tag(0).unwrap(), Catalog::default());
        let [survivors, _] = stream.survivor_tags(0, ShardId(1));
        catalog.apply(&Change::from(stream));
        let passes = |prefix: &str, tag| {
            let grants = [Grant { right: Right::Admin, prefix: prefix.into() }].into();
            let account = Arc::new(Account { name: "ann".into(), secret: None, grants });
            let lost = vec![SliceRange { tag, after: Stamp::ZERO, through: Stamp(1) }];
            let call = Request::Call(RequestId(1), ShardId(1), Command::AcceptLoss(lost).into());
            let screen = Authorizer::new(account, watch::channel(catalog.clone()).1);
            matches!(screen.judge(call), Authorization::Passed(_))
        };
        assert!(passes("", clicks));
        assert!(passes("", survivors));
        assert!(!passes("clicks", clicks));
        assert!(!passes("", CATALOG_TAG));
    }

    #[test]
    fn a_user_who_may_read_nothing_cannot_push_stamps_ahead() {
        assert_eq!(pushes(&[]), [false; 2]);
        assert_eq!(pushes(&[Grant { right: Right::Write, prefix: "ads.".into() }]), [false; 2]);
        assert_eq!(pushes(&[Grant { right: Right::Read, prefix: "ads.".into() }]), [true; 2]);
    }
}
