//! A generated job is changed at random, with events under way, and its tasks are replaced one at a time. Each
//! upgrade and rollback is refused, or leaves the job's outputs as an undisturbed run has them.

use std::cell::RefCell;

use super::generated::Tree;
use super::*;

const SPAN: Duration = Duration::from_millis(50);
/// One for each tree.
const OUTPUTS: [&str; 2] = ["a", "b"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    None,
    SwapTrees,
    /// Each operator's second input is declared before its first.
    SwapDeclarations,
    /// The events of the node with this number are also written out,
    Output(u32),
    /// or counted in windows,
    Windows(u32),
    /// or given to timers.
    Timers(u32),
    Input,
    /// A keyed operator comes before all others.
    Prefix,
}

struct Builder {
    sources: [Option<Stream<Event>>; 2],
    mutation: Mutation,
    nodes: u32,
    tapped: Option<Stream<Event>>,
}

fn witness<T>(state: &mut State<u32>, name: &str) -> Witness<T> {
    state.divide_by_key();
    Witness {
        recent: Some(state.expiring(&format!("{name}-recent")).on_demand()),
        timers: state.timers(&format!("{name}-timers")),
        digests: state.table(name),
        events: Default::default(),
    }
}

fn count(events: Stream<Event>, name: &str) -> Stream<Event> {
    let rows = by_key(events).tumbling(SPAN).count(name);
    rows.map(|row| (row.key, row.start * 1_000 + row.value as Time))
}

impl Builder {
    fn both(&mut self, left: &Tree, right: &Tree, name: &str) -> [Stream<Event>; 2] {
        let mut sides = [(left, format!("{name}l")), (right, format!("{name}r"))];
        let turn = usize::from(self.mutation == Mutation::SwapDeclarations);
        sides.rotate_left(turn);
        let mut sides = sides.map(|(tree, name)| self.build(tree, &name));
        sides.rotate_left(turn);
        sides
    }

    /// A node is named by its path, so that it keeps its name in whatever order the nodes are declared.
    fn build(&mut self, tree: &Tree, name: &str) -> Stream<Event> {
        let inner = &format!("{name}i");
        let events = match tree {
            Tree::Read(side) => {
                let (events, rest) = self.sources[*side].take().unwrap().branch(Event::clone);
                self.sources[*side] = Some(rest);
                events
            }
            Tree::Shuffle(input) => by_key(self.build(input, inner)).shuffled(),
            Tree::Copy(input) => {
                let (events, copy) = self.build(input, inner).branch(Event::clone);
                copy.write(Sink::json(inner));
                events
            }
            Tree::Timers(input) => by_key(self.build(input, inner)).process(|it| witness(it, name)),
            Tree::Windows(input) => count(self.build(input, inner), name),
            Tree::Sessions(input) => {
                let rows = by_key(self.build(input, inner)).sessions(SPAN).count(name);
                rows.map(|row| (row.key, row.start * 1_000 + row.value as Time))
            }
            Tree::Merge(left, right) => {
                let [left, right] = self.both(left, right, name);
                left.merge(right)
            }
            Tree::Connect(left, right) => {
                let [left, right] = self.both(left, right, name).map(by_key);
                left.connect(right).process(|it| witness(it, name))
            }
            Tree::Join(left, right) => {
                let [left, right] = self.both(left, right, name).map(by_key);
                left.interval_join(name, right, -30..=60).map(|(left, right)| {
                    (left.0, left.1.wrapping_mul(10_000).wrapping_add(right.1))
                })
            }
        };
        self.nodes += 1;
        match self.mutation {
            Mutation::Output(at) | Mutation::Windows(at) | Mutation::Timers(at)
                if at == self.nodes =>
            {
                let (events, tapped) = events.branch(Event::clone);
                self.tapped = Some(tapped);
                events
            }
            _ => events,
        }
    }
}

thread_local! {
    static JOB: RefCell<([Tree; 2], Mutation)> =
        const { RefCell::new(([Tree::Read(0), Tree::Read(0)], Mutation::None)) };
}

fn define(job: &mut Job, is_mutated: bool) {
    let (trees, mutation) = JOB.with_borrow(Clone::clone);
    let mutation = if is_mutated { mutation } else { Mutation::None };
    job.grace(Duration::ZERO);
    let sources = STREAMS.map(|it| Some(read(job, it)));
    let mut builder = Builder { sources, mutation, nodes: 0, tapped: None };
    if mutation == Mutation::Prefix {
        count(builder.build(&Tree::Read(0), ""), "new").write(Sink::json("new"));
    }
    for at in if mutation == Mutation::SwapTrees { [1, 0] } else { [0, 1] } {
        builder.build(&trees[at], OUTPUTS[at]).write(Sink::json(OUTPUTS[at]));
    }
    let added = match (mutation, builder.tapped) {
        (Mutation::Input, _) => count(read(job, "more"), "new"),
        (Mutation::Windows(_), Some(events)) => count(events, "new"),
        (Mutation::Timers(_), Some(events)) => by_key(events).process(|it| witness(it, "new")),
        (_, Some(events)) => events,
        (_, None) => return,
    };
    added.write(Sink::json("new"));
}

/// The sorted rows of both outputs, and how many changes of release were accepted.
fn run(job: Rehearsal, seed: u64, is_disturbed: bool) -> ([Vec<Event>; 2], u32) {
    let partitions = job.partitions(STREAMS[0]);
    let mut cluster = Scheduler::new(job, seed, if is_disturbed { 20 } else { 0 });
    let (mut input, mut accepted) = (SmallRng::seed_from_u64(seed), 0);
    let send = |job: &mut Rehearsal, stream, partition, event: Event| {
        job.send_batch(stream, partition, [(None, Some(&serde_json::to_vec(&event).unwrap()[..]))]);
    };
    let rollback_at = 300 + [10, 200, 10_000][input.random_range(0..3)];
    for number in 0..900 {
        let event = (input.random_range(0..30), number * 3 - input.random_range(0..LATENESS_MS));
        let (stream, partition) =
            (STREAMS[input.random_range(0..2)], input.random_range(0..partitions));
        send(cluster.job(), stream, partition, event);
        if is_disturbed && number == 300 {
            let second = Definition::new("test", |job| define(job, true)).version(2);
            accepted += u32::from(cluster.roll_out(|job| job.upgrade(second)).is_ok());
        } else if accepted > 0 && number == rollback_at {
            accepted += u32::from(cluster.roll_out(Rehearsal::roll_back).is_ok());
        }
        cluster.run(15);
    }
    while cluster.is_rolling_out() {
        cluster.run(100);
    }
    let job = cluster.drained();
    for end in (1..=8).map(|it| it * 100_000) {
        for (stream, partition) in
            STREAMS.into_iter().flat_map(|it| (0..partitions).map(move |at| (it, at)))
        {
            send(job, stream, partition, (1_000, end));
        }
    }
    let rows = OUTPUTS.map(|output| {
        let mut rows = job.take::<Event>(output);
        rows.retain(|row| row.0 != 1_000);
        rows.sort_unstable();
        rows
    });
    (rows, accepted)
}

/// Gives how many changes were accepted. Two thirds of the jobs began before release 0.5.0, and so have no recorded wiring.
fn play(seed: u64) -> u32 {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (trees, node) = ([0; 2].map(|_| Tree::draw(random, 2)), random.random_range(1..=6));
    let mutations = [
        Mutation::SwapTrees,
        Mutation::SwapDeclarations,
        Mutation::Output(node),
        Mutation::Windows(node),
        Mutation::Timers(node),
        Mutation::Input,
        Mutation::Prefix,
    ];
    let mutation = mutations[random.random_range(0..mutations.len())];
    let (partitions, tasks) = [(1, 1), (1, 6), (3, 1), (3, 9), (2, 9)][random.random_range(0..5)];
    let has_wiring = [true, false, false][random.random_range(0..3)];
    JOB.set((trees.clone(), mutation));
    let spec = JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
    let start = |define| {
        let definition = Definition::new("test", define);
        match has_wiring {
            true => Rehearsal::over(&[], definition, &spec).ok(),
            false => Rehearsal::without_wiring(definition, &spec).ok(),
        }
    };
    let [first, second]: [fn(&mut Job); 2] = [|job| define(job, false), |job| define(job, true)];
    let Some((rows, accepted @ 1..)) = start(first).map(|job| run(job, seed, true)) else {
        return 0;
    };
    let calm = |define| start(define).map(|job| run(job, seed, false).0);
    let expected = calm(first);
    // A mutation can change the order in which one event takes two ways, and so the job's meaning.
    assert!(
        expected == Some(rows) || calm(second).is_some_and(|it| Some(it) != expected),
        "seed {seed}: {mutation:?} of {trees:?}, in {partitions} partitions, {tasks} tasks, wiring {has_wiring}"
    );
    accepted
}

/// `FIRST_SEED` and `END_SEED` choose other jobs.
#[test]
fn each_upgrade_and_rollback_is_refused_or_changes_no_earlier_output() {
    let env = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    let (mut accepted, mut failed) = (0, Vec::new());
    for seed in env("FIRST_SEED", 0)..env("END_SEED", 200) {
        match std::panic::catch_unwind(|| play(seed)) {
            Ok(changes) => accepted += changes,
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(accepted > 50, "only {accepted} changes were accepted");
}
