//! Very many subscriptions to one tag. A driver can keep to its budgets only between two flushes,
//! so no single flush may give them all a copy of the tag's slices. And very many calls, which must
//! not queue without limit.

use tagline_log::protocol::{EndReason, Request, RequestId, Response, Subscription};
use tagline_log::*;
use tagline_node::{ConnectionId, Output};
use tagline_store::IoClass;

use crate::three_nodes::{NODES, SHARD, TAG, Trio};

const CLIENT: ConnectionId = ConnectionId(2);
const SUBSCRIBERS: usize = 80_000;
const SLICES: usize = 10;
const SLICE_BYTES: usize = 250;

fn ask(trio: &mut Trio, request: Request) {
    trio.node(NODES[0]).handle_request(CLIENT, request).unwrap();
}

fn subscribe(trio: &mut Trio, count: usize) {
    subscribe_as(trio, 1..=count as u64);
}

fn subscribe_as(trio: &mut Trio, ids: impl Iterator<Item = u64>) {
    let wish = Subscription {
        shard: SHARD,
        tags: vec![(TAG, None)],
        through: Stamp::MAX,
        leader_only: true,
        window_bytes: 8 << 20,
        push_interval_us: 0,
    };
    ids.for_each(|id| ask(trio, Request::Subscribe(RequestId(id), wish.clone())));
}

fn publication() -> Command {
    Command::Publish(vec![PublishItem::new(TAG, 1, None, vec![0; SLICE_BYTES].into()); SLICES])
}

/// Flushes each node once, as a driver does, and gives the responses.
fn flush(trio: &mut Trio) -> Vec<Response> {
    flush_but_for(None, trio)
}

/// The same, but the jobs of one lane never end.
fn flush_but_for(stuck: Option<IoClass>, trio: &mut Trio) -> Vec<Response> {
    let mut responses = Vec::new();
    for from in NODES {
        trio.node(from).flush();
        for output in Vec::from_iter(std::iter::from_fn(|| trio.node(from).poll_output())) {
            match output {
                Output::Job(job) if Some(job.class()) == stuck => {}
                Output::Apply(_, job) => job.run(),
                Output::Job(job) => trio.node(from).handle_done(job.run()),
                Output::Send { to, envelope, .. } => trio.node(to).handle_envelope(from, envelope),
                Output::Respond(_, response) => responses.push(response),
                Output::Failed(_) | Output::Question(..) | Output::CrashNotes(_) => unreachable!(),
            }
        }
    }
    responses
}

fn expect_all_slices_a_part_at_a_time(trio: &mut Trio) {
    let slices_in = |response| match response {
        Response::Deliver(_, delivery) => delivery.slices.unpack(SHARD).unwrap().len(),
        _ => 0,
    };
    let mut due = SUBSCRIBERS * SLICES;
    for _ in 0..SUBSCRIBERS {
        let slices: usize = flush(trio).into_iter().map(slices_in).sum();
        assert!(slices * SLICE_BYTES < 128 << 20, "one flush copied {slices} slices");
        due -= slices;
        if due == 0 {
            return;
        }
    }
    panic!("{due} slices never came");
}

#[test]
fn a_new_entry_is_not_copied_for_all_its_subscribers_at_once() {
    let mut trio = Trio::new();
    trio.call(Command::Advance(Stamp::ZERO));
    subscribe(&mut trio, SUBSCRIBERS);
    flush(&mut trio);
    ask(&mut trio, Request::Call(RequestId(0), SHARD, publication().into()));
    expect_all_slices_a_part_at_a_time(&mut trio);
}

#[test]
fn a_client_whose_subscriptions_are_refused_is_told_why() {
    let mut trio = Trio::new();
    trio.call(publication());
    subscribe(&mut trio, 3);
    trio.node(NODES[0]).refuse_subscriptions(CLIENT);
    let responses = flush(&mut trio);
    assert!(responses.iter().all(|it| matches!(it, Response::Ended(_, EndReason::TooManyTags))));
    assert_eq!(responses.len(), 3);
}

fn is_busy(response: &Response) -> bool {
    matches!(response, Response::Answer(_, Err(Failure::Refused(Refusal::Busy))))
}

#[test]
fn a_client_whose_seeks_pile_up_is_refused_and_another_is_not() {
    let mut trio = Trio::new();
    trio.call(publication());
    let mut refuses = |client, count| {
        let seek = Request::Call(RequestId(0), SHARD, Query::Seek(TAG, Seek::Offset(1)).into());
        (0..count).for_each(|_| trio.node(NODES[0]).handle_request(client, seek.clone()).unwrap());
        Vec::from_iter((0..10).flat_map(|_| flush_but_for(Some(IoClass::Read), &mut trio)))
            .iter()
            .any(is_busy)
    };
    assert!(!refuses(CLIENT, 32));
    assert!((0..1000).any(|_| refuses(CLIENT, 32)), "its seeks queue without limit");
    assert!(!refuses(ConnectionId(3), 4));
}

#[test]
fn the_checksums_of_an_opening_count_towards_a_leaders_backlog() {
    let mut trio = Trio::new();
    trio.call(publication());
    let checksums = vec![std::num::NonZeroU32::MAX; 100_000];
    let opening = Some(Box::new(EpochStart { first_ms: 0, checksums }));
    let item = PublishItem { opening, ..PublishItem::new(TAG, 1, None, vec![0].into()) };
    let call = Request::Call(RequestId(0), SHARD, Command::Publish(vec![item]).into());
    (0..2).for_each(|_| ask(&mut trio, call.clone()));
    assert!(flush(&mut trio).iter().any(is_busy), "both went into one entry");
}

#[test]
fn many_wide_questions_are_not_answered_in_one_flush() {
    let mut trio = Trio::tuned(tagline_node::Tuning::default());
    trio.call(Command::Advance(Stamp::ZERO));
    let wide = Query::Describe((0..10_000).map(|index| Tag::local(SHARD, 100, index)).collect());
    (0..100)
        .for_each(|id| ask(&mut trio, Request::Call(RequestId(id), SHARD, wide.clone().into())));
    let is_answer = |it: &&Response| matches!(it, Response::Answer(_, Ok(Answer::Tags(_))));
    let answers =
        Vec::from_iter((0..1000).map(|_| flush(&mut trio).iter().filter(is_answer).count()));
    assert_eq!(answers.iter().sum::<usize>(), 100);
    assert_eq!(answers.iter().find(|&&it| it > 8), None, "no heartbeat is sent meanwhile");
}

#[test]
fn request_ids_that_collide_under_an_unseeded_hash_cost_no_more_than_others() {
    /// FxHash multiplies by this, and then moves the top 26 bits to the bottom.
    const FACTOR: u64 = 0xf135_7aea_2e62_a9c5;
    let inverse =
        (0..6).fold(FACTOR, |it, _| it.wrapping_mul(2_u64.wrapping_sub(FACTOR.wrapping_mul(it))));
    let [ordinary, colliding] = [1, inverse].map(|step| {
        let mut trio = Trio::new();
        trio.call(Command::Advance(Stamp::ZERO));
        let start = std::time::Instant::now();
        subscribe_as(&mut trio, (1..50_000_u64).map(|it| it.wrapping_mul(step)));
        start.elapsed()
    });
    assert!(
        colliding < 10 * ordinary + std::time::Duration::from_secs(5),
        "{colliding:?} against {ordinary:?}"
    );
}
