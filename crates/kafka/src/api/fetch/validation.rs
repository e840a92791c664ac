//! Makes a consumer check its position before it reads on through a new connection.
//!
//! A restore from a backup breaks every connection, and may leave a consumer's offset pointing past
//! records that it has never seen. Clients check for that with OffsetForLeaderEpoch, but only when they
//! have a reason to. Once a later batch has been served to them, it is too late.
//!
//! franz-go checks whenever it is refused, so it is refused once. Java and librdkafka check when they
//! learn of a leader's epoch. A new connection's first metadata has [none](crate::api::metadata), so
//! they are refused until they name one. One that they name at once may be from before the restore,
//! so then they are refused until they have checked, or name another. A client that needs
//! [rising epochs](crate::api::rising_epochs) is soon told another. Any other client may already know the
//! epoch in which this node leads, and is then let through once it has had time to ask for metadata.
//! In an outage there is no metadata to be had, so that time counts only while this node leads.
//! A client that sleeps asks for none, so a long gap between its fetches counts as a short one.
//!
//! librdkafka asks while a fetch may be in flight, and compares the answer with where that fetch has
//! taken it meanwhile. So it is told where an epoch ends only once it has stood still.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError::{self, FencedLeaderEpoch, NotLeaderOrFollower};
use rustc_hash::{FxHashMap, FxHashSet};
use tagline_log::{ShardId, Tag};

use super::Want;
use crate::api::Library;
use crate::leader_epoch::is_a_leaders;

/// Clients that use earlier versions of Fetch know no epochs.
const EPOCH_VERSION: i16 = 9;
/// The last that a librdkafka without epochs uses. Its application can make it claim any release.
const EPOCHLESS_LIBRDKAFKA_VERSION: i16 = 11;
/// A client that may know no epochs, and names none after being refused for so long, knows none.
const PATIENCE: Duration = Duration::from_secs(10);
/// For so long, a client that names this node's own epoch may have it from before a restore.
const METADATA_TIME: Duration = Duration::from_secs(2);
/// The most that the time between two fetches counts for. Clients that are awake try again sooner.
const MAX_GAP: Duration = Duration::from_secs(1);
/// What librdkafka names when it has no epoch. Only a version that can check does so.
const FORGOTTEN: i32 = 0;
/// Ample for librdkafka to hand a partition to its new leader's thread, after which it drops what the
/// old leader sends. It asks again after twice this time.
const HANDOVER_TIME: Duration = Duration::from_millis(250);

/// What one connection has shown.
#[derive(Default)]
pub struct Validations {
    last_fetch: Option<Instant>,
    /// For how long the client has been fetching. The times in `partitions` are by this clock.
    time_awake: Duration,
    partitions: FxHashMap<Tag, Progress>,
    served: FxHashSet<Tag>,
    /// The shards for which a fetch has been refused since the client last asked for metadata here.
    refused: FxHashSet<ShardId>,
    /// The epoch that a client with rising epochs last named for each partition.
    named: FxHashMap<Tag, i32>,
    /// The last epoch that it was seen to change to, by a stream's space and a shard. It has learnt
    /// that for all the stream's partitions there, and checked those that it had a position in.
    learnt: FxHashMap<(u32, ShardId), i32>,
    /// The last question about each partition that was put off, and when it first came.
    put_off: FxHashMap<Tag, (Question, Instant)>,
}

/// The epochs that an OffsetForLeaderEpoch request names for a partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Question {
    /// That of the last batch that the client has read.
    pub batch_epoch: i32,
    pub leader_epoch: i32,
}

#[derive(Clone, Copy)]
enum Progress {
    Refused,
    /// It has named no epoch since this time, so the next that it names is news to it.
    Forgotten(Duration),
    /// It has named this epoch since this time, and may have it from before a restore.
    Outdated(i32, Duration),
    /// It has named another epoch since, so it has begun a check if it can make one. It is refused
    /// once more, because that fetch may have overtaken the check.
    Informed,
    /// It was told that its position holds up to this offset. Java drops that answer if metadata
    /// without an epoch has come meanwhile.
    Checked(u64),
    Admitted,
}

impl Validations {
    /// Notes that records of these partitions are being sent.
    pub(super) fn note_served(&mut self, tags: impl Iterator<Item = Tag>) {
        self.served.extend(tags);
    }

    /// Whether this connection has carried records of the partition. No restore has come since.
    pub fn is_served(&self, tag: Tag) -> bool {
        self.served.contains(&tag)
    }

    /// The shards for which a fetch has been refused since the last call.
    pub fn take_refused(&mut self) -> FxHashSet<ShardId> {
        std::mem::take(&mut self.refused)
    }

    /// Whether librdkafka has been asking this for so long that no earlier fetch can move it on.
    pub fn has_stood_still(&mut self, tag: Tag, question: Question, now: Instant) -> bool {
        let first = self.put_off.entry(tag).or_insert((question, now));
        if first.0 != question {
            *first = (question, now);
        }
        now.duration_since(first.1) >= HANDOVER_TIME
    }

    /// Notes that the client has been told where its epoch of this partition ends.
    pub fn note_check(&mut self, tag: Tag, end: u64) {
        if !matches!(self.partitions.get(&tag), Some(Progress::Admitted)) {
            self.partitions.insert(tag, Progress::Checked(end));
        }
    }

    /// `own_epoch` gives the epoch in which this node leads the partition, if it does.
    pub(super) fn admit(
        &mut self,
        (library, version): (Library, i16),
        (tag, home): (Tag, ShardId),
        want: &Want,
        own_epoch: impl Fn() -> Option<i32>,
        now: Instant,
    ) -> Result<Tag, ResponseError> {
        let has_epoch = is_a_leaders(want.leader_epoch);
        let can_check = match library {
            Library::Librdkafka { knows_epochs, .. } => knows_epochs,
            Library::Java | Library::FranzGo => true,
            Library::Unknown { may_be_librdkafka } => has_epoch || may_be_librdkafka,
            Library::KafkaPython | Library::Other => false,
        };
        if !can_check || version < EPOCH_VERSION {
            return Ok(tag);
        }
        let gap = now - self.last_fetch.replace(now).unwrap_or(now);
        self.time_awake += gap.min(MAX_GAP);
        let now = self.time_awake;
        let is_new = now < METADATA_TIME;
        let is_current =
            || !library.needs_rising_epochs() && own_epoch() == Some(want.leader_epoch);
        let may_be_franz_go = !library.must_forget_epochs();
        let will_check = library == Library::Java
            || library.is_librdkafka() && version > EPOCHLESS_LIBRDKAFKA_VERSION
            || want.leader_epoch == FORGOTTEN;
        let (epoch, place) = (want.leader_epoch, (tag.space(), home));
        if library.needs_rising_epochs()
            && self.named.insert(tag, epoch).is_some_and(|before| before != epoch)
            && has_epoch
        {
            self.learnt.insert(place, epoch);
        }
        let progress = match self.partitions.get(&tag).copied() {
            Some(Progress::Admitted) => return Ok(tag),
            _ if want.offset == 0 => Progress::Admitted,
            Some(Progress::Checked(end)) if want.offset <= end => Progress::Admitted,
            None if self.learnt.get(&place) == Some(&epoch) => Progress::Admitted,
            None if may_be_franz_go => Progress::Refused,
            _ if may_be_franz_go => Progress::Admitted,
            Some(Progress::Forgotten(_)) if has_epoch => Progress::Admitted,
            Some(Progress::Forgotten(at)) if !will_check && own_epoch().is_some() => {
                if now - at > PATIENCE { Progress::Admitted } else { Progress::Forgotten(at) }
            }
            _ if !has_epoch => Progress::Forgotten(now),
            Some(Progress::Informed) => Progress::Admitted,
            Some(Progress::Outdated(before, _)) if before != epoch => Progress::Informed,
            Some(waiting @ Progress::Outdated(_, at)) if is_current() => {
                if now - at > METADATA_TIME { Progress::Admitted } else { waiting }
            }
            _ if !is_current() => Progress::Outdated(epoch, now),
            _ if is_new => Progress::Refused,
            _ => Progress::Admitted,
        };
        self.partitions.insert(tag, progress);
        self.refused.extend((!matches!(progress, Progress::Admitted)).then_some(home));
        match progress {
            Progress::Admitted => Ok(tag),
            // This may last, so the client must be shown the way to the leader.
            Progress::Forgotten(_) | Progress::Outdated(..) if own_epoch().is_none() => {
                Err(NotLeaderOrFollower)
            }
            _ => Err(FencedLeaderEpoch),
        }
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::{ApiVersionsRequest, RequestHeader};

    use super::super::Topic;
    use super::*;
    use crate::leader_epoch::NO_EPOCH;

    const EPOCH: i32 = (1 << 30) + 8;
    const RENAMED: [&str; 2] = ["exchange", "1.0"];

    /// Whether a new connection's first fetch from the middle of a partition is refused.
    fn is_made_to_check(software: [&'static str; 2], version: i16, leader_epoch: i32) -> bool {
        first_admitted(software, version, &[(0, leader_epoch, Some(leader_epoch))]).is_none()
    }

    /// The second of the first fetch that is let through. Each has its second, the epoch that it
    /// names, and the one in which the node leads.
    fn first_admitted(
        software: [&'static str; 2],
        version: i16,
        fetches: &[(u64, i32, Option<i32>)],
    ) -> Option<u64> {
        let hello = ApiVersionsRequest::default()
            .with_client_software_name(software[0].into())
            .with_client_software_version(software[1].into());
        let header = RequestHeader::default().with_request_api_version(3).with_correlation_id(1);
        let tag = Tag::local(ShardId(1), 100, 0);
        let (mut validations, start) = (Validations::default(), Instant::now());
        let client = (Library::of(&header, &hello), version);
        let admitted = fetches.iter().find(|&&(second, named, own)| {
            let now = start + Duration::from_secs(second);
            validations.admit(client, (tag, ShardId(1)), &want(tag, named), || own, now).is_ok()
        });
        admitted.map(|fetch| fetch.0)
    }

    fn want(tag: Tag, leader_epoch: i32) -> Want {
        Want {
            topic: Topic::Name(Default::default()),
            partition: 0,
            offset: 200,
            max_bytes: 1,
            leader_epoch,
            tag: Ok(tag),
            standing: None,
            confirmed_end: None,
            records: Default::default(),
            told_end: None,
        }
    }

    fn librdkafka_is_admitted_at(fetches: &[(u64, i32, Option<i32>)]) -> Option<u64> {
        first_admitted(["librdkafka", "2.16.1"], 16, fetches)
    }

    #[test]
    fn an_outage_does_not_count_as_time_to_ask_for_metadata() {
        for named in [EPOCH, FORGOTTEN, NO_EPOCH] {
            let mut fetches = Vec::from_iter((0..=30).map(|second| (second, named, None)));
            fetches.push((31, named, Some(EPOCH)));
            assert_eq!(librdkafka_is_admitted_at(&fetches), None, "{named}");
        }
    }

    #[test]
    fn a_consumer_that_has_not_heard_of_its_leader_is_served_once_it_has() {
        for named in [EPOCH - 2, EPOCH + 2] {
            let fetches = [(0, named), (1, EPOCH), (2, EPOCH)].map(|it| (it.0, it.1, Some(EPOCH)));
            assert_eq!(librdkafka_is_admitted_at(&fetches), Some(2), "{named}");
        }
    }

    #[test]
    fn an_unknown_client_that_names_no_epoch_is_refused_for_long_but_not_for_ever() {
        for apart_s in [1, 60] {
            let fetches = Vec::from_iter((0..20).map(|it| (it * apart_s, NO_EPOCH, Some(EPOCH))));
            assert_eq!(first_admitted(RENAMED, 16, &fetches), Some(11 * apart_s));
        }
    }

    /// This is kcat with librdkafka 2.0 and `client.software.version=3.0`.
    #[test]
    fn a_librdkafka_that_knows_no_epochs_is_not_refused_for_ever_if_it_gives_a_later_version() {
        let fetches = Vec::from_iter((0..20).map(|second| (second, NO_EPOCH, Some(EPOCH))));
        assert_eq!(first_admitted(["librdkafka", "3.0"], 11, &fetches), Some(11));
    }

    #[test]
    fn a_sleep_does_not_count_as_time_to_ask_for_metadata() {
        for named in [EPOCH - 2, EPOCH, EPOCH + 2, NO_EPOCH] {
            let fetches = [0, 60].map(|second| (second, named, Some(EPOCH)));
            assert_eq!(librdkafka_is_admitted_at(&fetches), None, "{named} reads on unchecked");
        }
    }

    #[test]
    fn a_consumer_that_sleeps_after_every_fetch_is_not_refused_for_ever() {
        let fetches = Vec::from_iter((0..20).map(|it| (it * 60, EPOCH, Some(EPOCH))));
        assert_eq!(librdkafka_is_admitted_at(&fetches), Some(120));
    }

    #[test]
    fn librdkafka_that_has_forgotten_its_epoch_is_refused_until_it_has_learnt_one() {
        let fetches = Vec::from_iter((0..=600).map(|second| (second, FORGOTTEN, Some(EPOCH))));
        assert_eq!(librdkafka_is_admitted_at(&fetches), None);
    }

    /// librdkafka 2.6 ignores metadata without epochs, and fetches as if it had only reconnected.
    #[test]
    fn a_consumer_that_never_forgets_is_refused_until_its_epoch_has_risen() {
        for software in [["librdkafka", "2.6.1"], RENAMED] {
            let mut fetches = Vec::from_iter((0..=600).map(|second| (second, EPOCH, Some(EPOCH))));
            fetches.extend([601, 602].map(|second| (second, EPOCH + 1, Some(EPOCH))));
            assert_eq!(first_admitted(software, 16, &fetches), Some(602), "it reads on unchecked");
        }
    }

    #[test]
    fn one_rise_serves_for_all_of_a_streams_partitions_on_one_shard_and_for_no_others() {
        let mut validations = Validations::default();
        let client = (Library::Unknown { may_be_librdkafka: true }, 16);
        let mut admits = |(space, shard, index), named| {
            let (tag, now) = (Tag::local(ShardId(shard), space, index), Instant::now());
            validations
                .admit(client, (tag, ShardId(shard)), &want(tag, named), || Some(EPOCH), now)
                .is_ok()
        };
        assert_eq!([1, 2, 2].map(|rise| admits((100, 1, 0), EPOCH + rise)), [false, false, true]);
        let others = [(100, 1, 1), (100, 2, 2), (101, 1, 0)];
        assert_eq!(others.map(|it| admits(it, EPOCH + 2)), [true, false, false]);
        assert!(!admits((100, 1, 3), EPOCH + 1));
    }

    #[test]
    fn a_consumer_that_gets_no_metadata_is_refused_for_as_long_as_it_names_another_epoch_or_none() {
        let (librdkafka, java) = (["librdkafka", "2.16.1"], ["apache-kafka-java", "4.1.0"]);
        for (software, none) in [(librdkafka, NO_EPOCH), (java, NO_EPOCH), (RENAMED, FORGOTTEN)] {
            for named in [EPOCH - 2, EPOCH + 2, none] {
                let fetches = Vec::from_iter((0..=600).map(|second| (second, named, Some(EPOCH))));
                assert_eq!(first_admitted(software, 16, &fetches), None, "it reads on unchecked");
            }
        }
    }

    /// It sends the same fetches as one that has only reconnected, and has its metadata from elsewhere.
    #[test]
    #[should_panic(expected = "it reads on unchecked")]
    fn known_issue_a_consumer_that_gets_no_metadata_skips_if_the_restored_leader_has_its_epoch() {
        let fetches = [0, 1, 3].map(|second| (second, EPOCH, Some(EPOCH)));
        assert_eq!(librdkafka_is_admitted_at(&fetches), None, "it reads on unchecked");
    }

    #[test]
    fn a_consumer_that_has_only_reconnected_is_soon_served() {
        let fetches = [0, 1, 3].map(|second| (second, EPOCH, Some(EPOCH)));
        assert_eq!(librdkafka_is_admitted_at(&fetches), Some(3));
        let fetches = [(0, FORGOTTEN, Some(EPOCH)), (1, EPOCH, Some(EPOCH))];
        assert_eq!(librdkafka_is_admitted_at(&fetches), Some(1));
    }

    #[test]
    fn a_consumer_is_not_served_through_a_new_connection_before_it_has_checked() {
        assert!(is_made_to_check(["librdkafka", "2.16.1"], 12, NO_EPOCH));
    }

    #[test]
    fn a_consumer_that_knows_epochs_checks_whatever_its_name_and_its_version_of_fetch() {
        assert!(is_made_to_check(["confluent-kafka-python", "1.9.0-rdkafka-2.3.0"], 11, NO_EPOCH));
        assert!(is_made_to_check(["apache-kafka-java", "2.4.0"], 11, NO_EPOCH));
        assert!(is_made_to_check(["exchange", "1"], 12, 1 << 30));
    }

    /// It sends the same fetch as one that has read the restored log up to there, and reconnected.
    #[test]
    #[should_panic(expected = "it reads on unchecked")]
    fn known_issue_a_consumer_that_knows_no_epochs_skips_after_a_restore() {
        assert!(is_made_to_check(["librdkafka", "2.0.2"], 11, NO_EPOCH), "it reads on unchecked");
    }

    #[test]
    fn a_renamed_librdkafka_checks_if_its_version_shows_what_it_is() {
        assert!(is_made_to_check(["exchange", "v1.0-librdkafka-v2.3.0"], 11, NO_EPOCH));
    }

    #[test]
    fn a_librdkafka_that_hides_what_it_is_checks_too() {
        assert!(is_made_to_check(["exchange", "1.0"], 12, NO_EPOCH), "it reads on unchecked");
    }

    #[test]
    fn librdkafka_has_stood_still_once_it_has_asked_the_same_of_one_leader_for_a_while() {
        let (mut validations, start) = (Validations::default(), Instant::now());
        let mut ask = |batch_epoch, leader_epoch, ms| {
            let (question, now) =
                (Question { batch_epoch, leader_epoch }, start + Duration::from_millis(ms));
            validations.has_stood_still(Tag::local(ShardId(1), 100, 0), question, now)
        };
        assert_eq!([ask(1, 7, 0), ask(1, 7, 5), ask(1, 7, 500)], [false, false, true]);
        assert_eq!([ask(2, 7, 1000), ask(2, 9, 1500), ask(2, 9, 2000)], [false, false, true]);
    }
}
