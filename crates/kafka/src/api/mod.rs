//! Kafka's APIs, a file each, and the one place through which every request passes.
//!
//! Each API is served in every version that Kafka 4.4 has released. A client that was told which Kafka it talks
//! to asks for no versions, and librdkafka looks for old ones to decide what a broker can do.

mod acls;
mod add_offsets_to_txn;
mod add_partitions_to_txn;
mod alter_configs;
mod api_versions;
mod authorization;
mod create_acls;
mod create_partitions;
mod create_topics;
mod decode_limit;
mod delete_acls;
mod delete_groups;
mod delete_records;
mod delete_topics;
mod deleted_topic_check;
mod describe_acls;
mod describe_configs;
mod describe_groups;
mod describe_log_dirs;
mod describe_producers;
mod describe_transactions;
mod end_txn;
mod fetch;
mod find_coordinator;
mod heartbeat;
mod incremental_alter_configs;
mod init_producer_id;
mod join_group;
mod leader_hints;
mod leave_group;
mod list_groups;
mod list_offsets;
mod list_transactions;
mod metadata;
mod offset_commit;
mod offset_delete;
mod offset_fetch;
mod offset_for_leader_epoch;
mod produce;
mod sasl;
mod silent_shards;
mod sync_group;
mod topic_settings;
mod topics;
mod txn_offset_commit;

use std::fmt::Display;
use std::hash::{BuildHasher, Hash};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tagline_log::ConnectionPermit;
use tagline_metadata::{AdminError, ConfirmedCatalog, Seeker};
use tagline_security::Login;
use tokio::sync::{Notify, OnceCell, oneshot};

use crate::Broker;
use crate::answer_pacer::RecentPartitions;
use crate::compat::Library;
use crate::error::CloseReason;
use crate::producer_backlog::ProducerBacklog;
use crate::rope::Rope;
use crate::transactions::{Arrival, Connection};

pub use self::leader_hints::watch_leads;
pub use self::produce::{MAX_BATCH_BYTES, MAX_PRODUCE_MEMORY_BYTES};
pub use self::sasl::log_in;

pub const PRODUCE: i16 = ProduceRequest::KEY;

/// Kafka's default for `socket.request.max.bytes`. franz-go fills its requests up to this.
pub const MAX_PRODUCE_BYTES: usize = 100 << 20;
/// The most topics and partitions that one produce request may name.
const MAX_WIDTH: usize = 200_000;
/// About what a field of a request takes in memory, with what is made from it until it is answered.
const FIELD_BYTES: usize = 64;

/// The client at the other end of a connection.
pub struct ClientContext<'a> {
    broker: &'a Broker,
    address: IpAddr,
    connection: ConnectionPermit,
    /// None only if the broker is not secured.
    login: Option<Login>,
    /// What it has said that it is built on.
    pub(crate) library: Mutex<Library>,
    /// See [`Library::was_a_member`].
    is_veteran: AtomicBool,
    /// Whether its name is unknown, but it has greeted as librdkafka does.
    may_be_librdkafka: AtomicBool,
    /// See [`Library::has_window_of_partitions`].
    pub(crate) has_window_of_partitions: AtomicBool,
    /// How many requests it has made, besides those of its handshake.
    requests: AtomicUsize,
    /// Whether it has produced or fetched.
    moves_records: AtomicBool,
    /// The priority of the most urgent stream that it has produced to, as a number.
    most_urgent: AtomicU8,
    /// Whether it has produced to a job's input.
    pub(crate) feeds_job: AtomicBool,
    /// Whether its next answer is being held back by the [pacer](crate::answer_pacer).
    pub(crate) is_paced: AtomicBool,
    /// Whether its last request had a batch that was refused, or that may have had no room for more.
    pub(crate) is_pressing: AtomicBool,
    /// Kept only if it [has a window of partitions](Library::has_window_of_partitions).
    pub(crate) recent_partitions: Mutex<RecentPartitions>,
    pub(crate) backlog: Mutex<ProducerBacklog>,
    /// The last codec that it has used on each stream, by the stream's space.
    codecs: Mutex<FxHashMap<u32, tagline_batch::Compression>>,
    /// Each of its produce requests holds a clone until it is answered.
    producing: Arc<()>,
    misrouted: Mutex<crate::compat::misrouted_clients::MisroutedPartitions>,
    /// Notified when a partition that it has fetched grows.
    news: Arc<Notify>,
    fetch_session: Mutex<Option<fetch::Session>>,
    seeker: Seeker,
    /// See [`Self::request_bytes`].
    request_bytes: AtomicUsize,
    epoch_checks: Mutex<offset_for_leader_epoch::EpochChecks>,
    /// How many partitions each stream had when it last fetched from it, by the stream's space.
    widths: Mutex<FxHashMap<u32, u32>>,
    /// Passed from each Produce to the next, because their fates may come in any order.
    sequence_errors:
        Mutex<Option<oneshot::Receiver<Box<crate::compat::sequence_errors::SequenceErrors>>>>,
    settled: Mutex<crate::compat::acknowledged_batches::AcknowledgedBatches>,
    midway_starts: Mutex<crate::compat::midway_starts::MidwayStarts>,
    doubted_batches: Arc<Mutex<produce::DoubtedBatches>>,
    silent_shards: Mutex<silent_shards::SilentShards>,
}

impl<'a> ClientContext<'a> {
    pub fn new(
        broker: &'a Broker,
        address: IpAddr,
        connection: ConnectionPermit,
        login: Option<Login>,
        library: Library,
    ) -> Self {
        let (
            moves_records,
            feeds_job,
            producing,
            misrouted,
            news,
            fetch_session,
            widths,
            sequence_errors,
        ) = Default::default();
        Self {
            broker,
            address,
            connection,
            login,
            library: library.into(),
            is_veteran: AtomicBool::default(),
            seeker: broker.host.sought_starts.seeker(),
            epoch_checks: Mutex::default(),
            may_be_librdkafka: AtomicBool::default(),
            has_window_of_partitions: AtomicBool::default(),
            requests: AtomicUsize::default(),
            request_bytes: AtomicUsize::default(),
            moves_records,
            most_urgent: u8::MAX.into(),
            feeds_job,
            is_paced: AtomicBool::default(),
            is_pressing: AtomicBool::default(),
            recent_partitions: Mutex::default(),
            backlog: ProducerBacklog::new(tokio::time::Instant::now()).into(),
            codecs: Mutex::default(),
            producing,
            misrouted,
            news,
            fetch_session,
            widths,
            sequence_errors,
            settled: Mutex::default(),
            midway_starts: Mutex::default(),
            doubted_batches: Arc::default(),
            silent_shards: Mutex::default(),
        }
    }

    /// About how much memory its fetch session takes, between two requests.
    pub fn session_bytes(&self) -> usize {
        self.fetch_session.lock().as_ref().map_or(0, fetch::Session::memory_bytes)
    }

    /// About how much memory the request that it last started takes, until that is answered. The
    /// batches that the accumulator has been given are counted there instead.
    pub fn request_bytes(&self) -> usize {
        self.request_bytes.load(Ordering::Relaxed)
    }

    fn via(&self) -> Connection {
        Connection { number: self.connection.number(), accepted: self.connection.accepted() }
    }

    fn decode<R: Decodable>(&self, bytes: &mut Bytes, version: i16) -> Result<R, CloseReason> {
        let (decoded, fields) = decode_limit::decode(bytes, version)?;
        self.request_bytes.fetch_add(fields * FIELD_BYTES, Ordering::Relaxed);
        Ok(decoded)
    }
}

/// One request, apart from its body.
struct RequestContext<'a> {
    broker: &'a Broker,
    caller: &'a ClientContext<'a>,
    header: RequestHeader,
    /// See [`topics::confirmed_catalog`].
    confirmed: OnceCell<Box<Result<ConfirmedCatalog, AdminError>>>,
}

/// A framed answer, which is empty if the client wants none.
pub type Answer<'a> = BoxFuture<'a, Result<Rope, CloseReason>>;

/// Declares the APIs that are served by a plain `async fn serve(&Call, Request) -> Response`.
macro_rules! plain_apis {
    ($($module:ident: $request:ty, $versions:expr;)*) => {
        /// Every API's key, and the versions that are announced for it.
        const APIS: &[(i16, RangeInclusive<i16>)] = &[
            (PRODUCE, 0..=13),
            (FetchRequest::KEY, 4..=18),
            (MetadataRequest::KEY, 0..=13),
            (EndTxnRequest::KEY, 0..=4),
            (OffsetFetchRequest::KEY, 1..=10),
            $((<$request>::KEY, $versions)),*
        ];

        fn start_plain(call: RequestContext<'_>, body: Bytes) -> Result<Answer<'_>, CloseReason> {
            match call.header.request_api_key {
                $(<$request>::KEY => {
                    let request: $request = call.decode(body)?;
                    Ok(async move { call.encode(&$module::serve(&call, request).await) }.boxed())
                })*
                key => Err(CloseReason::Unsupported { key, version: call.version() }),
            }
        }
    };
}

plain_apis! {
    list_offsets: ListOffsetsRequest, 1..=11;
    offset_commit: OffsetCommitRequest, 2..=10;
    offset_for_leader_epoch: OffsetForLeaderEpochRequest, 2..=4;
    find_coordinator: FindCoordinatorRequest, 0..=6;
    join_group: JoinGroupRequest, 0..=9;
    heartbeat: HeartbeatRequest, 0..=4;
    leave_group: LeaveGroupRequest, 0..=5;
    sync_group: SyncGroupRequest, 0..=5;
    describe_groups: DescribeGroupsRequest, 0..=6;
    list_groups: ListGroupsRequest, 0..=5;
    api_versions: ApiVersionsRequest, 0..=5;
    create_topics: CreateTopicsRequest, 2..=7;
    delete_topics: DeleteTopicsRequest, 1..=6;
    init_producer_id: InitProducerIdRequest, 0..=5;
    describe_configs: DescribeConfigsRequest, 1..=4;
    create_partitions: CreatePartitionsRequest, 0..=3;
    delete_groups: DeleteGroupsRequest, 0..=3;
    incremental_alter_configs: IncrementalAlterConfigsRequest, 0..=1;
    alter_configs: AlterConfigsRequest, 0..=2;
    delete_records: DeleteRecordsRequest, 0..=2;
    offset_delete: OffsetDeleteRequest, 0..=0;
    describe_log_dirs: DescribeLogDirsRequest, 1..=5;
    describe_acls: DescribeAclsRequest, 1..=3;
    create_acls: CreateAclsRequest, 1..=3;
    delete_acls: DeleteAclsRequest, 1..=3;
    add_partitions_to_txn: AddPartitionsToTxnRequest, 0..=3;
    add_offsets_to_txn: AddOffsetsToTxnRequest, 0..=4;
    txn_offset_commit: TxnOffsetCommitRequest, 0..=4;
    describe_producers: DescribeProducersRequest, 0..=0;
    describe_transactions: DescribeTransactionsRequest, 0..=0;
    list_transactions: ListTransactionsRequest, 0..=2;
}

/// Starts on a request. By the time this returns, a produce request has its place in the log's
/// queue, so batches are logged in the order in which they arrived.
pub async fn start<'a>(
    caller: &'a ClientContext<'a>,
    mut frame: Bytes,
) -> Result<Answer<'a>, CloseReason> {
    let mut start = frame.get(..8).ok_or_else(|| undecodable("it has no header"))?;
    let (key, version, correlation_id) = (start.get_i16(), start.get_i16(), start.get_i32());
    let api = match ApiKey::try_from(key) {
        Ok(api) if is_served(key, version) => api,
        // The client cannot have known better. It is told in a form that all versions can read.
        Ok(ApiKey::ApiVersions) => {
            return Ok(
                ready(encode(correlation_id, 0, &api_versions::refusal()).map(Rope::from)).boxed()
            );
        }
        _ => return Err(CloseReason::Unsupported { key, version }),
    };
    caller.requests.fetch_add(usize::from(api != ApiKey::ApiVersions), Ordering::Relaxed);
    if key == PRODUCE {
        return produce::start(caller, frame).await;
    }
    let len = frame.len();
    // A request keeps the buffer that it came in, and copies of its strings.
    caller.request_bytes.store(4 * len, Ordering::Relaxed);
    let header = caller.decode(&mut frame, api.request_header_version(version))?;
    let call = RequestContext { broker: caller.broker, caller, header, confirmed: OnceCell::new() };
    match api {
        ApiKey::Metadata => {
            let request = call.decode(frame)?;
            Ok(async move { call.encode(&metadata::serve(&call, request).await?) }.boxed())
        }
        ApiKey::EndTxn => {
            let request = call.decode(frame)?;
            Ok(async move { call.encode(&end_txn::serve(&call, request).await?) }.boxed())
        }
        ApiKey::OffsetFetch => {
            let request = call.decode(frame)?;
            Ok(async move { call.encode(&offset_fetch::serve(&call, request).await?) }.boxed())
        }
        ApiKey::Fetch => {
            let request = call.decode(frame)?;
            // It drops what was decoded before it waits.
            caller.request_bytes.store(4 * len + fetch::memory_bytes(&request), Ordering::Relaxed);
            Ok(async move { fetch::serve(&call, request).await }.boxed())
        }
        _ => start_plain(call, frame),
    }
}

fn is_served(key: i16, version: i16) -> bool {
    APIS.iter().any(|(it, versions)| *it == key && versions.contains(&version))
}

impl RequestContext<'_> {
    fn version(&self) -> i16 {
        self.header.request_api_version
    }

    /// How a transactional request came, given all that it asks.
    fn arrival(&self, content: impl Hash) -> Arrival {
        let key = self.header.request_api_key;
        // KafkaJS sends these only once, whatever the answer.
        let is_never_repeated = [EndTxnRequest::KEY, AddOffsetsToTxnRequest::KEY].contains(&key)
            && self.may_be_kafkajs();
        Arrival {
            via: self.caller.via(),
            digest: FxBuildHasher.hash_one((key, content)),
            is_never_repeated,
        }
    }

    fn may_be_kafkajs(&self) -> bool {
        self.caller
            .library
            .lock()
            .may_be_kafkajs(self.version(), self.header.client_id.as_deref().unwrap_or(""))
    }

    /// Versions before `first` do not know the error that says that a producer has been replaced.
    fn fenced_since(&self, first: i16, error: ResponseError) -> ResponseError {
        match error {
            ResponseError::ProducerFenced if self.version() < first => {
                ResponseError::InvalidProducerEpoch
            }
            _ => error,
        }
    }

    fn decode<R: Decodable>(&self, mut body: Bytes) -> Result<R, CloseReason> {
        self.caller.decode(&mut body, self.version())
    }

    fn encode<R: Encodable + HeaderVersion>(&self, response: &R) -> Result<Rope, CloseReason> {
        encode(self.header.correlation_id, self.version(), response).map(Rope::from)
    }
}

fn encode<R>(correlation_id: i32, version: i16, response: &R) -> Result<BytesMut, CloseReason>
where
    R: Encodable + HeaderVersion,
{
    let header = ResponseHeader::default().with_correlation_id(correlation_id);
    let header_version = R::header_version(version);
    let frame = header.compute_size(header_version).and_then(|header_len| {
        let len = header_len + response.compute_size(version)?;
        let mut frame = BytesMut::with_capacity(4 + len);
        frame.put_u32(len as u32);
        header.encode(&mut frame, header_version)?;
        response.encode(&mut frame, version)?;
        Ok(frame)
    });
    frame.map_err(|error| CloseReason::Unencodable(error.to_string()))
}

/// An answer takes far more memory for each thing that it names than the request took.
fn check_width(things: usize) -> Result<(), CloseReason> {
    if things <= MAX_WIDTH { Ok(()) } else { Err(CloseReason::TooWide(things)) }
}

fn undecodable(reason: impl Display) -> CloseReason {
    CloseReason::Undecodable(reason.to_string())
}

/// An error, with words for the versions that can carry them.
#[derive(Clone, Debug)]
struct ApiError(ResponseError, Option<StrBytes>);

impl ApiError {
    fn new(error: ResponseError, message: impl Display) -> Self {
        // The message may quote the request, and must fit the protocol's short strings.
        Self(error, Some(format!("{:.1000}", message.to_string()).into()))
    }

    /// The code and message with which a result goes on the wire.
    fn of<T>(result: &Result<T, Self>) -> (i16, Option<StrBytes>) {
        result.as_ref().err().map_or((0, None), |it| (it.0.code(), it.1.clone()))
    }
}

impl From<ResponseError> for ApiError {
    fn from(error: ResponseError) -> Self {
        Self(error, None)
    }
}

/// The code with which a result goes on the wire.
fn code_of<T>(result: &Result<T, ResponseError>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}

fn millis(ms: i32) -> Duration {
    Duration::from_millis(ms.max(0) as u64)
}
