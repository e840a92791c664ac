//! Writers: the fence that opens one, the joins that its shared tags need, and its appends.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use rand::RngExt;
use rustc_hash::FxHashMap;

use super::calls::{Call, Purpose};
use super::pipeline::{AppendFailure, Pipeline};
use super::session::Work;
use super::{AppendError, Event, Session, WriterKey, WriterSpec};
use crate::protocol::{Request, RequestId};
use crate::validation::MAX_OPERATION_TAGS;
use crate::{Answer, Command, Failure, NodeId, Position, Query, Record, Refusal, ShardId, Tag};

/// The shared tags that this session has asked shards to join, and whether that is over.
pub(super) type Joins = FxHashMap<(ShardId, Tag), bool>;

impl Session {
    /// Starts a new instance of a writer, which ends all earlier ones. Leads to [`Event::Opened`]
    /// or [`Event::Ended`]. Records can be appended at once; they wait for the fence.
    pub fn open_writer(&mut self, spec: WriterSpec) -> WriterKey {
        let key = WriterKey(self.next_key());
        let token = self.rng.random();
        let fence = Command::Fence { writer: spec.id, claim: spec.claim, token };
        self.writers.insert(key, Pipeline::new(spec, token));
        self.start_call(spec.home, fence.into(), Purpose::Fence(key));
        key
    }

    /// The same for a writer whose records follow from what it reads after its fence. It ends if the
    /// log may have been restored from a backup: see [`Append::is_bound`](crate::Append::is_bound).
    pub fn open_bound_writer(&mut self, spec: WriterSpec) -> WriterKey {
        let key = self.open_writer(spec);
        self.writers.get_mut(&key).expect("just opened").is_bound = true;
        key
    }

    /// Lets word that a writer's records were saved come up to a [`TICK`](crate::TICK) late, with other
    /// news from the node, while it has no more than two small ones unsaved. Readers get them as soon as ever.
    pub fn defer_answers(&mut self, writer: WriterKey) {
        self.writers.get_mut(&writer).into_iter().for_each(|it| it.defers_answers = true);
    }

    /// Queues a record and returns its number, counted from 1. It is sent, and sent again, until
    /// [`Event::Saved`] or [`Event::Ended`] tells its fate.
    ///
    /// The queue is the caller's to limit: see [`Session::unsaved_bytes`].
    pub fn append(&mut self, writer: WriterKey, mut record: Record) -> Result<u64, AppendError> {
        record.prepare()?;
        let home = self.writers.get(&writer).ok_or(AppendError::Ended)?.spec.home;
        let unjoined: Vec<_> =
            record.tags().filter(|&tag| !is_joined(&self.joins, home, tag)).collect();
        if !unjoined.is_empty() {
            let tags = self.note_joining(home, unjoined.iter().copied());
            self.seek_admission(home, tags);
        }
        if self.ready.last() != Some(&Work::Writer(writer)) {
            self.ready.push(Work::Writer(writer));
        }
        Ok(self.writers.get_mut(&writer).expect("found above").push(&record, &unjoined))
    }

    /// How much a writer has appended that is not yet known to be saved.
    pub fn unsaved_bytes(&self, writer: WriterKey) -> usize {
        self.writers.get(&writer).map_or(0, |pipeline| pipeline.unsaved_bytes)
    }

    /// Drops a writer. Some prefix of its unsaved records may still be saved.
    pub fn close_writer(&mut self, writer: WriterKey) {
        for attempt in self.writers.remove(&writer).iter().flat_map(Pipeline::attempts) {
            self.finish(attempt);
        }
    }

    /// Prepares an open writer's home for writing shared tags. An append does this by itself, but
    /// then waits for two commits more.
    pub fn prepare(&mut self, writer: WriterKey, tags: impl IntoIterator<Item = Tag>) {
        if let Some(home) = self.writers.get(&writer).map(|it| it.spec.home) {
            self.join(home, tags);
        }
    }

    /// The same for any writer at home on `home`.
    ///
    /// The shard is first asked which of them it has joined already. That is usually all, and then
    /// one question takes the place of two commands for each anchor.
    pub fn join(&mut self, home: ShardId, tags: impl IntoIterator<Item = Tag>) {
        for tags in self.note_joining(home, tags).chunks(MAX_OPERATION_TAGS).map(Vec::from) {
            self.start_call(home, Query::Describe(tags.clone()).into(), Purpose::Survey { tags });
        }
    }

    /// A shard that was restored from a backup may have forgotten the tags that it had joined.
    fn join_again(&mut self, home: ShardId) {
        let joined = self.joins.extract_if(|&(shard, _), &mut is_over| shard == home && is_over);
        let mut tags = Vec::from_iter(joined.map(|((_, tag), _)| tag));
        tags.sort_unstable();
        self.join(home, tags);
    }

    /// Takes every unfinished join back to its first step. A restore may have undone the admission
    /// that it has got, or the very shard that is to be admitted.
    pub(super) fn restart_joins(&mut self) {
        let is_midway = |_: &_, call: &mut Call| {
            matches!(call.purpose, Purpose::Admit { .. } | Purpose::Join { .. })
        };
        for (_, call) in Vec::from_iter(self.calls.extract_if(.., is_midway)) {
            let (home, tags) = match call.purpose {
                Purpose::Admit { guest, tags } => (guest, tags),
                Purpose::Join { tags } => (call.shard, tags),
                _ => unreachable!("only those were taken"),
            };
            self.start_call(home, Query::Describe(tags.clone()).into(), Purpose::Survey { tags });
        }
    }

    /// Those of `tags` that `home` must join, and that this session had not yet seen to. Each is
    /// given once.
    fn note_joining(&mut self, home: ShardId, tags: impl IntoIterator<Item = Tag>) -> Vec<Tag> {
        let mut new = Vec::new();
        for tag in tags.into_iter().filter(|&tag| needs_join(home, tag)) {
            if let Entry::Vacant(join) = self.joins.entry((home, tag)) {
                join.insert(false);
                new.push(tag);
            }
        }
        new
    }

    pub(super) fn handle_survey(
        &mut self,
        home: ShardId,
        mut tags: Vec<Tag>,
        result: Result<Answer, Failure>,
    ) {
        if let Ok(Answer::Tags(infos)) = result {
            let joined = infos.iter().filter(|it| it.is_joined).map(|it| it.tag);
            self.handle_joined(home, joined.collect());
            tags.retain(|&tag| !is_joined(&self.joins, home, tag));
        }
        self.seek_admission(home, tags);
    }

    fn seek_admission(&mut self, home: ShardId, tags: Vec<Tag>) {
        let mut by_anchor = BTreeMap::<_, Vec<_>>::new();
        tags.into_iter().for_each(|tag| by_anchor.entry(tag.anchor()).or_default().push(tag));
        for (anchor, tags) in by_anchor {
            for tags in tags.chunks(MAX_OPERATION_TAGS).map(Vec::from) {
                let admit = Command::Admit { guest: home, tags: tags.clone() };
                self.start_call(anchor, admit.into(), Purpose::Admit { guest: home, tags });
            }
        }
    }

    pub(super) fn handle_admission(
        &mut self,
        guest: ShardId,
        tags: Vec<Tag>,
        result: Result<Answer, Failure>,
    ) {
        if let Ok(Answer::Admitted(above)) = result {
            let join = Command::Join { tags: tags.clone(), above };
            self.start_call(guest, join.into(), Purpose::Join { tags });
        } else {
            self.handle_joined(guest, tags);
        }
    }

    /// Releases the runs that waited. If the join failed, the shard will refuse them.
    pub(super) fn handle_joined(&mut self, home: ShardId, tags: Vec<Tag>) {
        self.joins.extend(tags.into_iter().map(|tag| ((home, tag), true)));
        let waiting = self.writers.iter().filter(|(_, pipeline)| pipeline.spec.home == home);
        self.ready.extend(waiting.map(|(&key, _)| Work::Writer(key)));
    }

    pub(super) fn handle_fence_result(
        &mut self,
        writer: WriterKey,
        home: ShardId,
        result: Result<Answer, Failure>,
    ) {
        let Some(pipeline) = self.writers.get_mut(&writer) else { return };
        if let Ok(Answer::Fenced(fence)) = result {
            pipeline.instance = Some(fence.instance);
            if home != pipeline.spec.home {
                self.follow_writer(writer, home);
            }
            self.observe(fence.position);
            self.ready.push(Work::Writer(writer));
            self.events.push_back(Event::Opened { writer, fence });
        } else {
            self.close_writer(writer);
            let is_forbidden = result == Err(Refusal::Forbidden.into());
            self.events.push_back(Event::Ended {
                writer,
                refusal: if is_forbidden { Refusal::Forbidden } else { Refusal::Replaced },
                unknown: 1..1,
                higher_claim: match result {
                    Err(Failure::Refused(Refusal::StaleClaim(claim))) => Some(claim),
                    _ => None,
                },
            });
        }
    }

    /// Sends all that a writer has unsaved, and all that it appends later, to its new home.
    fn follow_writer(&mut self, writer: WriterKey, home: ShardId) {
        let shared = self.writers.get_mut(&writer).expect("the writer is open").move_to(home);
        self.join(home, shared);
    }

    pub(super) fn send_runs(&mut self, writer: WriterKey) {
        let Some(home) = self.writers.get(&writer).map(|it| it.spec.home) else { return };
        if !self.congestion.defer(home, writer) {
            self.send_up_to(usize::MAX, writer);
        }
    }

    /// A writer that has more runs ready waits for another turn.
    pub(super) fn send_up_to(&mut self, most_runs: usize, writer: WriterKey) {
        let work = Work::Writer(writer);
        let Self { writers, router, attempts, joins, parked, congestion, .. } = self;
        let Some(pipeline) = writers.get_mut(&writer).filter(|_| !parked.holds(work)) else {
            return;
        };
        let home = pipeline.spec.home;
        // Runs must not overtake each other, so all that are in flight go to one node.
        let in_use = pipeline.attempts().next().map(|attempt| attempts[&attempt].0);
        let Some(node) = in_use.or_else(|| router.leader(home)) else {
            return self.retry(work, false);
        };
        let is_unhurried = pipeline.is_unhurried() && !congestion.limits(home);
        let send = |append, bytes| {
            if is_unhurried {
                router.send(node, Request::DeferAnswer(router.next_id()));
            }
            let id =
                router.open(node, |id| Request::Call(id, home, Command::Append(append).into()));
            attempts.insert(id, (node, work));
            congestion.note_sent(home, id, bytes);
            id
        };
        if pipeline.send(most_runs, self.seen, |tag| is_joined(joins, home, tag), send) {
            self.send_runs(writer);
        }
    }

    pub(super) fn handle_run_result(
        &mut self,
        writer: WriterKey,
        attempt: RequestId,
        node: NodeId,
        result: Result<Answer, Failure>,
    ) {
        let pipeline = self.writers.get_mut(&writer).expect("a closed writer has no attempts");
        let (home, unsaved_bytes) = (pipeline.spec.home, pipeline.unsaved_bytes);
        if let Ok(Answer::Saved(stamp)) = result
            && let Some(numbers) = pipeline.saved(attempt)
        {
            self.congestion.note_saved(home, unsaved_bytes - pipeline.unsaved_bytes);
            self.seen = self.seen.max(stamp.plus(numbers.end - numbers.start - 1));
            self.events.push_back(Event::Saved {
                writer,
                numbers,
                first: Position { stamp, shard: home },
            });
            return self.retry(Work::Writer(writer), true);
        }
        let failure = result.err().unwrap_or(Failure::Unknown);
        if failure == Refusal::Busy.into() {
            self.congestion.note_busy(home, attempt);
        }
        let is_oldest = pipeline.attempts().next() == Some(attempt);
        let AppendFailure { void, end } = pipeline.failed(attempt, failure);
        for attempt in void {
            self.finish(attempt);
        }
        if let Some((refusal, unknown)) = end {
            self.close_writer(writer);
            if matches!(refusal, Refusal::ForeignTag(tag) if tag.is_shared()) {
                self.join_again(home);
            }
            let ended = Event::Ended { writer, refusal, unknown, higher_claim: None };
            return self.events.push_back(ended);
        }
        let at_once = match failure {
            Failure::Refused(Refusal::NotLeader(hint)) => self.router.redirect(home, node, hint),
            // Only the old home can say what became of the runs before it.
            Failure::Refused(Refusal::Moved(to)) if is_oldest => {
                self.follow_writer(writer, to);
                true
            }
            _ => false,
        };
        self.retry(Work::Writer(writer), at_once);
    }
}

fn needs_join(home: ShardId, tag: Tag) -> bool {
    tag.is_shared() && tag.anchor() != home
}

fn is_joined(joins: &Joins, home: ShardId, tag: Tag) -> bool {
    !needs_join(home, tag) || joins.get(&(home, tag)) == Some(&true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Response;
    use crate::{Operation, Placement, Stamp, Topology, Transmit, WriterId};

    const NODE: NodeId = NodeId(1);

    fn next_call(session: &mut Session) -> (RequestId, Operation) {
        loop {
            match session.poll_transmit() {
                Some(Transmit::Send(_, Request::Call(id, _, operation))) => return (id, operation),
                Some(Transmit::Send(_, Request::Ping)) => {
                    session.handle_response(NODE, Response::Pong)
                }
                Some(_) => {}
                None => session.handle_tick(),
            }
        }
    }

    #[test]
    fn a_home_that_the_topology_has_never_listed_counts_as_lost_when_a_connection_breaks() {
        let mut topology = Topology::default();
        topology.nodes.insert(NODE, String::new());
        topology.shards.insert(ShardId(1), Placement::new(vec![NODE]));
        let mut session = Session::new(topology, 0);
        let spec = WriterSpec { id: WriterId(1), home: ShardId(1), claim: 1, reserved: false };
        let writer = session.open_bound_writer(spec);
        next_call(&mut session);
        session.follow_writer(writer, ShardId(2));
        session.handle_disconnect(NODE);
        assert_eq!(session.shards_lost(), 1);
    }

    #[test]
    fn a_join_is_not_made_on_the_strength_of_an_admission_from_before_a_broken_connection() {
        let mut topology = Topology::default();
        topology.nodes.insert(NODE, String::new());
        topology.shards.extend((1..=2).map(|id| (ShardId(id), Placement::new(vec![NODE]))));
        let mut session = Session::new(topology, 0);
        session.join(ShardId(1), [Tag::shared(ShardId(2), 1, 0)]);
        for answer in [Answer::Tags(Vec::new()), Answer::Admitted(Stamp(1))] {
            let (id, _) = next_call(&mut session);
            session.handle_response(NODE, Response::Answer(id, Ok(answer)));
        }
        assert!(matches!(next_call(&mut session).1, Operation::Command(Command::Join { .. })));
        session.handle_disconnect(NODE);
        assert!(matches!(next_call(&mut session).1, Operation::Query(Query::Describe(_))));
    }
}
