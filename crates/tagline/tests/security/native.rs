//! The log's own protocol, spoken by clients that do not keep to what the command line asks.

use bytes::Bytes;
use tagline_batch::BatchBuilder;
use tagline_connect::{Address, SinkSpec};
use tagline_log::*;
use tagline_metadata::protocol::{Reply, Request, decode, encode};
use tagline_metadata::{Admin, CATALOG_TAG, Edit};

use crate::harness::{Harness, PASSWORD, eventually, last_words, plain, run};

const FORBIDDEN: Result<Answer, Failure> = Err(Failure::Refused(Refusal::Forbidden));

async fn log_in(rig: &Harness, user: &str) -> Admin {
    Admin::new(Client::connect(rig.contact(user)).await.unwrap())
}

fn publish(tag: Tag, data: Vec<u8>) -> Command {
    Command::Publish(vec![PublishItem::new(tag, 1, None, data.into())])
}

fn batch() -> Vec<u8> {
    let (mut builder, mut bytes) = (BatchBuilder::default(), Vec::new());
    builder.push(0, None, Some(b"hello"));
    builder.finish(None, &mut bytes);
    bytes
}

#[tokio::test]
async fn knowing_a_streams_tag_gives_no_right_to_it() {
    let rig = Harness::start(1, 0);
    let catalog = log_in(&rig, "root").await.catalog().await.unwrap();
    let [ours, theirs] = ["ads.clicks", "payroll"].map(|it| catalog.streams[it].tag(0).unwrap());
    let ann = log_in(&rig, "ann").await.client().clone();

    let operations: [Operation; 5] = [
        Query::Last(theirs).into(),
        Query::Seek(theirs, Seek::Offset(0)).into(),
        Query::Describe(vec![ours, theirs]).into(),
        Query::List.into(),
        publish(theirs, batch()).into(),
    ];
    for operation in operations {
        assert_eq!(ann.call(theirs.anchor(), operation).await, FORBIDDEN);
    }
    let mut reader = ann.reader(ReadSpec::new([theirs]));
    assert_eq!(reader.next().await, Err(ReadError::Forbidden));

    assert_eq!(ann.call(ours.anchor(), publish(ours, b"no batch".into())).await, FORBIDDEN);
    assert!(ann.call(ours.anchor(), publish(ours, batch())).await.is_ok());
}

#[tokio::test]
async fn a_batch_is_indexed_by_the_times_of_its_records_whatever_its_writer_declares() {
    let rig = Harness::start(1, 0);
    let ann = log_in(&rig, "ann").await;
    let tag = ann.catalog().await.unwrap().streams["ads.clicks"].tag(0).unwrap();
    let item = PublishItem { time_ms: 1 << 62, ..PublishItem::new(tag, 1, None, batch().into()) };
    ann.client().call(tag.anchor(), Command::Publish(vec![item])).await.unwrap();
    assert_eq!(ann.client().last(tag).await.unwrap().unwrap().mark.peak_ms, 0);
}

#[tokio::test]
async fn a_users_batch_is_no_retry_of_anothers_whatever_owner_it_names() {
    let rig = Harness::start(1, 0);
    let (root, ann) = (log_in(&rig, "root").await, log_in(&rig, "ann").await);
    let tag = ann.catalog().await.unwrap().streams["ads.clicks"].tag(0).unwrap();
    for (user, owner, offset) in [(&root, 7, 0), (&ann, 7, 1), (&ann, 8, 1)] {
        let serial = ProducerSequence { source: 1, epoch: 0, first: 0, owner };
        let publish =
            Command::Publish(vec![PublishItem::new(tag, 1, Some(serial), batch().into())]);
        let answer = user.client().call(tag.anchor(), publish).await;
        let Ok(Answer::Published(fates)) = answer else { panic!("{answer:?}") };
        assert_eq!(fates[0].map(|at| at.offset), Ok(offset));
    }
}

#[tokio::test]
async fn not_even_an_administrator_can_act_as_a_member_or_see_a_hash() {
    let rig = Harness::start(1, 0);
    let admin = log_in(&rig, "root").await;
    let (catalog, root) = (admin.catalog().await.unwrap(), admin.client());
    assert_eq!(catalog.accounts.len(), 3);
    assert!(catalog.accounts.values().all(|it| it.secret.is_none()));
    assert_eq!(root.reader(ReadSpec::new([CATALOG_TAG])).next().await, Err(ReadError::Forbidden));

    let payroll = catalog.streams["payroll"].tag(0).unwrap();
    let operations: [Operation; 5] = [
        Query::Last(CATALOG_TAG).into(),
        publish(CATALOG_TAG, batch()).into(),
        Command::Fence { writer: WriterId(1), claim: u64::MAX, token: 1 }.into(),
        Command::Trim(vec![(payroll, Stamp(1))]).into(),
        Command::Advance(Stamp(u64::MAX / 4)).into(),
    ];
    for operation in operations {
        assert_eq!(root.call(ShardId::CONTROL, operation).await, FORBIDDEN);
    }

    let ann = log_in(&rig, "ann").await;
    let as_root = ann.client().ask(NodeId(1), encode(&Request::CatalogFor("root".into()))).await;
    assert_eq!(decode(&as_root.unwrap()), Some(Reply::Unreadable));

    let files =
        run(std::process::Command::new("grep").arg(PASSWORD).arg(rig.cluster.home()), "-rl");
    assert_eq!(files, Err(String::new()), "the password is on the disk");
}

#[tokio::test]
async fn a_reader_that_asks_for_a_stamp_far_ahead_waits_until_that_is_nearly_due() {
    let rig = Harness::start(1, 0);
    let ann = log_in(&rig, "ann").await;
    let tag = ann.catalog().await.unwrap().streams["ads.clicks"].tag(0).unwrap();
    let ahead = |lead: std::time::Duration| {
        Stamp((std::time::UNIX_EPOCH.elapsed().unwrap() + lead).as_nanos() as u64)
    };
    for source in [Source::Leader, Source::AnyReplica] {
        let through = ahead(2 * MAX_STAMP_LEAD);
        let spec = ReadSpec { through: Some(through), source, ..ReadSpec::new([tag]) };
        let mut reader = ann.client().reader(spec);
        while reader.next().await.unwrap().is_some() {}
        assert!(through <= ahead(MAX_STAMP_LEAD), "stamps went where no shard had been");
    }

    let (client, far) = (ann.client(), ahead(30 * MAX_STAMP_LEAD));
    let advance = client.call(tag.anchor(), Command::Advance(far));
    assert!(tokio::time::timeout(MAX_STAMP_LEAD, advance).await.is_err(), "it did not wait");
    client.call(tag.anchor(), publish(tag, batch())).await.unwrap();
    assert!(client.last(tag).await.unwrap().unwrap().mark.stamp <= ahead(MAX_STAMP_LEAD));
}

/// The first bytes of a node that wants to send Raft's messages.
fn peers_hello(login: Option<Bytes>) -> Vec<u8> {
    let hello = (None::<()>, Some((NodeId(2), Some(Route::Live), 1u64, "")), login);
    first_bytes(&encode(&hello))
}

/// The preamble, and a frame with `body`.
fn first_bytes(body: &[u8]) -> Vec<u8> {
    let words = [tagline_log::WIRE_VERSION, body.len() as u32, crc_fast::crc32_iscsi(body)]
        .map(u32::to_le_bytes);
    [b"\xffTGL", words.as_flattened(), body].concat()
}

#[test]
fn only_a_members_certificate_opens_the_peer_protocol() {
    let rig = Harness::start(3, 0);
    let hello = &peers_hello(Some(format!("\0root\0{PASSWORD}").into()));
    for address in &rig.addresses {
        assert!(last_words(plain(address), hello).contains("speaks only TLS"));
        assert!(last_words(rig.tls(address, None), hello).contains("needs a member's certificate"));
        assert_eq!(last_words(rig.tls(address, Some(&rig.impostor)), hello), "");
        assert!(last_words(rig.tls(address, Some(&rig.member)), hello).contains("local-"));
    }
}

#[test]
fn only_a_members_certificate_gets_a_connection_relayed() {
    let rig = Harness::start(3, 0);
    let purpose = tagline_log::net::connection::Purpose::Relay(NodeId(2), rig.addresses[1].clone());
    let login = Bytes::from(format!("\0root\0{PASSWORD}"));
    let hello = first_bytes(&encode(&(None::<()>, purpose, Some(login))));
    let answer = last_words(rig.tls(&rig.addresses[0], None), &hello);
    assert!(answer.contains("needs a member's certificate"), "{answer}");
}

#[test]
fn a_host_gets_only_so_many_silent_connections_and_not_for_long() {
    let rig = Harness::start(1, 0);
    let address = &rig.addresses[0];
    let began = std::time::Instant::now();
    let mut silent = Vec::from_iter((0..MAX_STRANGERS_PER_HOST).map(|_| plain(address)));
    assert_ne!(last_words(plain(address), &peers_hello(None)), "", "a newcomer is answered");
    assert_eq!(last_words(silent.remove(0), &[]), "");
    assert!(began.elapsed() < tagline_log::net::ADMISSION_TIME, "the oldest has made room");
    silent.into_iter().for_each(|it| assert_eq!(last_words(it, &[]), ""));
    eventually("there is room again", || run(&mut rig.as_user("rob"), "status").is_ok());
}

#[tokio::test]
async fn no_user_is_given_a_sinks_password() {
    let rig = Harness::start(1, 0);
    let root = log_in(&rig, "root").await;
    let (postgres, password) = Address::parse("postgres://sink:hush-7Qx@localhost/ads").unwrap();
    let (stream, table) = ("ads.clicks".into(), "clicks".into());
    let (key, rejects, rewind) = Default::default();
    let cluster = (&root.catalog().await.unwrap(), root.client().cluster().id);
    let spec = SinkSpec { stream, postgres, table, key, rejects, rewind };
    let plan = spec.plan("copy", None, password.unwrap(), cluster).unwrap();
    let has_password = |bytes: Bytes| bytes.windows(8).any(|it| it == b"hush-7Qx");
    assert!(has_password(encode(&plan)));

    let edit =
        Edit::StartJob { plan, input_retention: None, keeps_standbys: false, reprocess: true };
    let version = root.edit(edit).await.unwrap();
    for user in ["ann", "root"] {
        let catalog = log_in(&rig, user).await.catalog_with(version).await.unwrap();
        assert!(catalog.job("copy").is_some() && !has_password(encode(&catalog)));
    }
}
