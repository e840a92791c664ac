//! Bad bytes close their own connection and harm nothing else.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::format::{FORMAT, in_format};
use tagline_log::protocol::{Request, RequestId, Response, Subscription};
use tagline_log::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

const TAG: Tag = Tag::local(SHARDS[0], 100, 0);

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), &crc_fast::crc32_iscsi(body).to_le_bytes(), body].concat()
}

fn message(message: &impl serde::Serialize) -> Vec<u8> {
    in_format(FORMAT, || postcard::to_stdvec(message)).unwrap()
}

fn preamble() -> Vec<u8> {
    [*b"\xffTGL", tagline_log::WIRE_VERSION.to_le_bytes()].concat()
}

/// A client's greeting to node 1, followed by `rest`.
fn greeted(rest: &[u8]) -> Vec<u8> {
    let hello = message(&(Some((("test", ClusterId(1)), NodeId(1))), None::<()>, None::<()>));
    [&preamble()[..], &frame(&hello)[..], rest].concat()
}

fn append(after: Stamp, run: &'static [u8]) -> Request {
    let (writer, run) = (WriterId(1), run.into());
    let append = Append {
        writer,
        instance: 1,
        token: 1,
        first: 1,
        after,
        reserved: false,
        run,
        is_bound: false,
    };
    Request::Call(RequestId(1), SHARDS[0], Command::Append(append).into())
}

const RUN: &[u8] = b"\x01\0\x02\x02x";

async fn assert_serves(cluster: &Cluster) {
    for node in cluster.topology.nodes.keys() {
        cluster.await_role(*node, |role| role != Role::Returning).await;
    }
    save_all(&cluster.writer(99, SHARDS[0]).await, TAG, 0..1).await;
}

/// Otherwise the attacks below would all end at the door, and prove nothing.
#[tokio::test]
async fn an_attackers_greeting_gets_it_served() {
    let cluster = Cluster::start().await;
    let mut socket = TcpStream::connect(&cluster.topology.nodes[&NodeId(1)]).await.unwrap();
    socket.write_all(&greeted(&frame(&message(&Request::Ping)))).await.unwrap();
    let (welcome, pong) = (frame(&[0]), frame(&message(&protocol::Response::Pong)));
    let expected = [&preamble()[..], &welcome[..], &pong].concat();
    let mut answer = vec![0; expected.len()];
    socket.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer, expected);
}

#[tokio::test]
async fn a_bad_frame_closes_its_connection() {
    let cluster = Cluster::start().await;
    let mut flipped = frame(&message(&append(Stamp::ZERO, RUN)));
    *flipped.last_mut().unwrap() ^= 1;
    let attacks = [
        ("wrong magic", b"\xffXYZ\x01\0\0\0".to_vec()),
        ("older version", b"\xffTGL\x01\0\0\0".to_vec()),
        ("newer version", b"\xffTGL\x63\0\0\0".to_vec()),
        ("huge greeting", [&preamble()[..], b"\0\0\0\x01\0\0\0\0"].concat()),
        ("huge frame", greeted(&[0xff; 8])),
        ("empty frame", greeted(&frame(b""))),
        ("flipped bit", greeted(&flipped)),
        ("no message", greeted(&frame(b"\x7f\x7f"))),
        ("lying length", greeted(&frame(b"\x00\x01\x01\x00\x02\xff\xff\xff\xff\xff\xff\xff\x7f"))),
        ("torn record", greeted(&frame(&message(&append(Stamp::ZERO, &RUN[..4]))))),
        ("end of time", greeted(&frame(&message(&append(Stamp::MAX, RUN))))),
    ];
    for (attack, bytes) in attacks {
        let mut socket = TcpStream::connect(&cluster.topology.nodes[&NodeId(1)]).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        let mut rest = Vec::new();
        let closed =
            tokio::time::timeout(std::time::Duration::from_secs(60), socket.read_to_end(&mut rest));
        assert!(closed.await.is_ok(), "{attack}: the connection stayed open");
    }
    assert_serves(&cluster).await;
}

#[tokio::test]
async fn clients_that_stop_in_the_middle_of_large_frames_make_way_for_one_that_does_not() {
    let cluster = Cluster::start().await;
    let start = greeted(&[&(7u64 << 20).to_le_bytes()[..], &[0; 40_000]].concat());
    let mut hogs = Vec::new();
    for address in cluster.topology.nodes.values().cycle().take(3 * 50) {
        hogs.push(TcpStream::connect(address).await.unwrap());
        hogs.last_mut().unwrap().write_all(&start).await.unwrap();
    }
    let record = Record::new().with(TAG, vec![0; 3 << 20]);
    save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();
    eventually(async || (Traffic::of_this_process().too_slow > 0).then_some(())).await;
}

#[tokio::test]
async fn mangled_requests_with_good_checksums_never_stop_a_node() {
    let cluster = Cluster::start().await;
    assert_serves(&cluster).await;
    let (id, shard) = (RequestId(1), SHARDS[0]);
    let tags = vec![(TAG, Some(Stamp(3))), (Tag::shared(shard, 101, 0), None)];
    let serial = Some(ProducerSequence { source: 1, epoch: 0, first: 0, owner: 0 });
    let item = PublishItem { time_ms: 5, ..PublishItem::new(TAG, 2, serial, "0".into()) };
    let conversation = [
        Request::Subscribe(
            id,
            Subscription {
                shard,
                tags,
                through: Stamp::MAX,
                leader_only: false,
                window_bytes: 99,
                push_interval_us: 99,
            },
        ),
        Request::Nudge(id, Stamp(9)),
        Request::Credit(id, 9),
        Request::Call(id, shard, Command::Fence { writer: WriterId(1), claim: 0, token: 1 }.into()),
        append(Stamp(9), RUN),
        Request::Call(id, shard, Command::Publish(vec![item]).into()),
        Request::Call(id, shard, Command::Trim(vec![(TAG, Stamp(9))]).into()),
        Request::Call(id, shard, Query::Seek(TAG, Seek::Offset(1)).into()),
        Request::Call(id, shard, Query::Last(TAG).into()),
    ];
    let (honest, mut rng) =
        (conversation.iter().flat_map(message).collect::<Vec<_>>(), SmallRng::seed_from_u64(1));
    for _ in 0..3000 {
        let mut mangled = honest.clone();
        for _ in 0..rng.random_range(1..4) {
            mangled[rng.random_range(..honest.len())] =
                rng.random::<u8>() >> rng.random_range(0..8);
        }
        let mut socket = TcpStream::connect(&cluster.topology.nodes[&NodeId(1)]).await.unwrap();
        socket.write_all(&greeted(&frame(&mangled))).await.unwrap();
        socket.shutdown().await.unwrap();
        drop(socket.read_to_end(&mut Vec::new()).await);
    }
    assert_serves(&cluster).await;
}

#[tokio::test]
async fn a_client_of_another_cluster_gets_no_answers() {
    let cluster = Cluster::start().await;
    let namesake = ClusterIdentity::new("test", 2);
    let (transport, session) = Transport::new(namesake, cluster.topology.clone());
    assert_eq!(Client::spawn(transport, session).status(NodeId(1)).await, Err(Failure::Unknown));
}

/// A socket on which node 1, once it leads, has been sent `requests`.
async fn sent(cluster: &Cluster, requests: impl Iterator<Item = Request>) -> TcpStream {
    eventually(async || cluster.client.leader(SHARDS[0]).await.ok().filter(|it| it.0 == 1)).await;
    let messages: Vec<_> = requests.map(|request| message(&request)).collect();
    let frames: Vec<_> = messages.chunks(4000).flat_map(|some| frame(&some.concat())).collect();
    let mut socket = TcpStream::connect(&cluster.topology.nodes[&NodeId(1)]).await.unwrap();
    socket.write_all(&greeted(&frames)).await.unwrap();
    socket
}

/// Reads until so many responses have counted. The connection must stay open meanwhile.
async fn receive(socket: &mut TcpStream, mut count: usize, is_counted: fn(&Response) -> bool) {
    async fn body(socket: &mut TcpStream) -> Vec<u8> {
        let mut body = vec![0; socket.read_u64_le().await.expect("cut off") as u32 as usize];
        socket.read_exact(&mut body).await.expect("cut off");
        body
    }
    let _preamble_and_greeting = (socket.read_u64().await.unwrap(), body(socket).await);
    while count > 0 {
        let mut rest = &body(socket).await[..];
        while count > 0 && !rest.is_empty() {
            let response;
            (response, rest) = in_format(FORMAT, || postcard::take_from_bytes(rest)).unwrap();
            count -= usize::from(is_counted(&response));
        }
    }
}

fn subscribe(id: u64, window_bytes: u32) -> Request {
    let (shard, tags, through) = (SHARDS[0], vec![(TAG, None)], Stamp::MAX);
    let wish =
        Subscription { shard, tags, through, leader_only: true, window_bytes, push_interval_us: 0 };
    Request::Subscribe(RequestId(id), wish)
}

#[tokio::test]
async fn a_client_that_starts_many_reads_and_is_slow_to_take_them_is_not_cut_off() {
    let cluster = Cluster::start().await;
    let record = Record::new().with(TAG, vec![0; 1 << 20]);
    save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();
    let mut socket = sent(&cluster, (0..400).map(|id| subscribe(id, 1))).await;
    // Reads take turns, so a later one is served only when all of those have had theirs.
    read(&mut cluster.client.reader(ReadSpec::new([TAG])), 1).await;
    let is_last = |it: &Response| !matches!(it, Response::Deliver(_, it) if it.slices.is_empty());
    receive(&mut socket, 400, is_last).await;
}

#[tokio::test]
async fn a_client_that_leaves_with_half_a_million_reads_of_one_tag_does_not_hang_its_node() {
    let cluster = Cluster::start().await;
    let mut socket = sent(&cluster, (0..500_000).map(|id| subscribe(id, 0))).await;
    receive(&mut socket, 500_000, |_| true).await;
    socket.shutdown().await.unwrap();
    drop(socket.read_to_end(&mut Vec::new()).await);
    assert_serves(&cluster).await;
}

#[tokio::test]
async fn a_flood_of_small_questions_with_huge_answers_is_not_answered_all_at_once() {
    let cluster = Cluster::start().await;
    let tags = (0..5000).map(|index| Tag::local(SHARDS[0], 100, index));
    let record = tags.fold(Record::new(), |record, tag| record.with(tag, "x"));
    save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();
    let list = |id| Request::Call(RequestId(id), SHARDS[0], Query::List.into());
    let mut socket = sent(&cluster, (0..4000).map(list)).await;
    receive(&mut socket, 4000, |_| true).await;
    assert_serves(&cluster).await;
}

/// A shard's state can be this large. A real one takes too long to build, so a topology stands in.
#[tokio::test]
async fn a_peer_may_send_more_in_bulk_than_a_live_frame_holds() {
    let cluster = Cluster::start().await;
    // The fields of an envelope before its contents. All are zero but the topology's version.
    let sender = (0u64, tagline_store::DiskSpace::Plenty, [0u8; 11], 1u64, 0u64);
    let gossip = |topology: &Topology| frame(&message(&(sender, 1u8, topology)));
    let nodes = [(NodeId(9), "x".repeat(65 << 20))].into();
    let huge = gossip(&Topology { nodes, ..Topology::default() });
    let newer = Topology { version: 2, ..cluster.topology.clone() };
    let caller = (NodeId(9), Some(Route::Bulk), ProcessId(1), "");
    let hello = (Some((("test", ClusterId(1)), NodeId(1))), Some(caller), None::<()>);
    let bytes = [&preamble()[..], &frame(&message(&hello))[..], &huge, &gossip(&newer)].concat();

    let mut socket = TcpStream::connect(&cluster.topology.nodes[&NodeId(1)]).await.unwrap();
    socket.write_all(&bytes).await.unwrap();
    let status = async || cluster.client.status(NodeId(1)).await.ok();
    eventually(async || status().await.filter(|it| it.topology_version == 2)).await;
}

#[tokio::test]
async fn a_call_that_no_node_would_take_is_refused_and_not_sent_for_ever() {
    let cluster = Cluster::start().await;
    let publish = |len| {
        // Without a serial it could not be sent again, and so could end as unknown.
        let serial = Some(ProducerSequence { source: 1, epoch: 0, first: 0, owner: 0 });
        let item = PublishItem::new(TAG, 1, serial, vec![0; len].into());
        Command::Publish(vec![item])
    };
    let calls = [
        (publish(MAX_OPERATION_BYTES), Violation::TooLarge),
        (Command::Trim(vec![(TAG, Stamp::ZERO); 100_001]), Violation::TooManyTags),
        (Command::Advance(Stamp::MAX), Violation::FarFuture),
        (Command::Advance(Stamp(1 << 63)), Violation::FarFuture),
    ];
    assert_serves(&cluster).await;
    for (command, violation) in calls {
        let outcome = cluster.client.call(SHARDS[0], command).await;
        assert_eq!(outcome, Err(Refusal::Invalid(violation).into()));
    }
    cluster.client.call(SHARDS[0], publish(MAX_OPERATION_BYTES - 100)).await.unwrap();
}

#[tokio::test]
async fn a_read_of_too_many_tags_is_refused_and_the_clients_other_reads_go_on() {
    let cluster = Cluster::start().await;
    let mut modest = cluster.client.reader(ReadSpec::new([TAG]));
    let tags = (0..1_000_001).map(|index| Tag::local(SHARDS[0], 300, index));
    let mut greedy = cluster.client.reader(ReadSpec::new(tags));
    assert_eq!(greedy.next().await, Err(ReadError::TooManyTags));

    save(&cluster.writer(1, SHARDS[0]).await, Record::new().with(TAG, "x")).await.unwrap();
    read(&mut modest, 1).await;
}

#[tokio::test]
async fn a_short_question_that_would_take_gigabytes_to_answer_is_refused() {
    let cluster = Cluster::start().await;
    let holds = (0..20_000).map(|holder| (HolderId(holder), TAG, Stamp::ZERO));
    cluster.client.call(SHARDS[0], Command::Hold(holds.collect())).await.unwrap();
    let describe = |times| cluster.client.call(SHARDS[0], Query::Describe(vec![TAG; times]));
    assert!(describe(2).await.is_ok());
    let refusal = async || match describe(100_000).await {
        Err(Failure::Unknown) => None,
        result => Some(result.err()),
    };
    assert_eq!(eventually(refusal).await, Some(Refusal::NoRoom(ShardLimit::Answer).into()));
    assert_serves(&cluster).await;
}
