//! The same for jobs that are drawn from a seed: trees of timers, windows, sessions, joins and merges.

use std::cell::RefCell;

use super::*;

#[derive(Clone, Debug)]
pub(super) enum Tree {
    /// The number of a stream.
    Read(usize),
    Shuffle(Box<Tree>),
    /// Its events are also written out, which keeps earlier shuffles from being sorted for a window.
    Copy(Box<Tree>),
    Timers(Box<Tree>),
    Windows(Box<Tree>),
    Sessions(Box<Tree>),
    Merge(Box<Tree>, Box<Tree>),
    Connect(Box<Tree>, Box<Tree>),
    Join(Box<Tree>, Box<Tree>),
}

impl Tree {
    pub(super) fn draw(random: &mut SmallRng, depth: u32) -> Self {
        let kind = if depth == 0 { 0 } else { random.random_range(0..12) };
        let mut child = || Box::new(Self::draw(random, depth.saturating_sub(1)));
        match kind {
            0 | 1 => Self::Read(random.random_range(0..2)),
            2 => Self::Shuffle(child()),
            3 => Self::Copy(child()),
            4 | 5 => Self::Timers(child()),
            6 => Self::Windows(child()),
            7 => Self::Sessions(child()),
            8 | 9 => Self::Merge(child(), child()),
            10 => Self::Connect(child(), child()),
            _ => Self::Join(child(), child()),
        }
    }
}

struct Builder {
    sources: [Option<Stream<Event>>; 2],
    names: u32,
}

impl Builder {
    fn keyed(&mut self, tree: &Tree) -> Keyed<u32, Event> {
        by_key(self.build(tree))
    }

    fn build(&mut self, tree: &Tree) -> Stream<Event> {
        const SPAN: Duration = Duration::from_millis(50);
        self.names += 1;
        let name = &format!("n{}", self.names);
        match tree {
            Tree::Read(side) => {
                let (events, rest) = self.sources[*side].take().unwrap().branch(Event::clone);
                self.sources[*side] = Some(rest);
                events
            }
            Tree::Shuffle(input) => self.keyed(input).shuffled(),
            Tree::Copy(input) => {
                let (events, copy) = self.build(input).branch(Event::clone);
                copy.write(Sink::json(name));
                events
            }
            Tree::Timers(input) => self.keyed(input).process(Witness::new),
            Tree::Windows(input) => {
                let rows = self.keyed(input).tumbling(SPAN).count(name);
                rows.map(|row| (row.key, row.start * 1_000 + row.value as Time))
            }
            Tree::Sessions(input) => {
                let rows = self.keyed(input).sessions(SPAN).count(name);
                rows.map(|row| (row.key, row.start * 1_000 + row.value as Time))
            }
            Tree::Merge(left, right) => self.build(left).merge(self.build(right)),
            Tree::Connect(left, right) => {
                self.keyed(left).connect(self.keyed(right)).process(Witness::new)
            }
            Tree::Join(left, right) => {
                let pairs = self.keyed(left).interval_join(name, self.keyed(right), -30..=60);
                pairs.map(|(left, right)| {
                    (left.0, left.1.wrapping_mul(10_000).wrapping_add(right.1))
                })
            }
        }
    }
}

thread_local!(static TREE: RefCell<Tree> = const { RefCell::new(Tree::Read(0)) });

/// None if the planner refuses the job.
fn generated_job(tree: &Tree, (partitions, tasks): (u32, u32)) -> Option<Rehearsal> {
    TREE.set(tree.clone());
    let definition = Definition::new("test", |job| {
        job.grace(Duration::ZERO);
        let mut builder = Builder { sources: STREAMS.map(|it| Some(read(job, it))), names: 0 };
        TREE.with_borrow(|tree| builder.build(tree)).write(Sink::json("out"));
    });
    let spec = JobSpec { partitions: Some(partitions), tasks: Some(tasks), ..JobSpec::default() };
    Rehearsal::with(definition, &spec).ok()
}

fn rows(tree: &Tree, layout: (u32, u32), disorder: Time, timing: Timing) -> Option<Vec<Vec<u8>>> {
    Some(rows_of(generated_job(tree, layout)?, layout.0, disorder, timing))
}

fn rows_of(job: Rehearsal, partitions: u32, disorder: Time, timing: Timing) -> Vec<Vec<u8>> {
    // In each stage, the last rows may wait to be sorted until the watermark rises once more.
    let ends = [100_000, 200_000, 300_000, 400_000];
    let mut rows = play_until(job, [partitions; 2], disorder, timing, &ends);
    rows.retain(|row| !row.starts_with(b"[1000,"));
    rows
}

#[test]
fn generated_jobs() {
    let layouts = [(1, 1), (1, 6), (3, 1), (3, 9), (2, 9)].into_iter().cycle();
    let mut planned = 0;
    for (seed, layout) in (0..25).zip(layouts) {
        let tree = Tree::draw(&mut SmallRng::seed_from_u64(seed), 3);
        let [live, backlog] =
            [Timing::Live, Timing::Backlog].map(|it| rows(&tree, layout, 150, it));
        assert!(live == backlog, "the rows are not those of a live run: {tree:?} in {layout:?}");
        planned += u32::from(live.is_some_and(|rows| rows.len() > 100));
    }
    assert!(planned > 15, "only {planned} jobs gave rows");
}

/// `FIRST_SEED` and `END_SEED` choose other jobs.
#[test]
fn generated_jobs_across_crashes_and_rescales() {
    let env = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    for seed in env("FIRST_SEED", 25)..env("END_SEED", 35) {
        let tree = Tree::draw(&mut SmallRng::seed_from_u64(seed), 3);
        let live = rows(&tree, (3, 9), 150, Timing::Live);
        for timing in [Timing::Scheduled, Timing::Rescaled] {
            let is_same = rows(&tree, (3, 9), 150, timing) == live;
            assert!(is_same, "the rows differ for seed {seed}: {timing:?}, {tree:?}");
        }
    }
}

/// In the first five, events pass through a middle stage that makes others.
#[test]
fn generated_jobs_that_start_with_other_numbers_of_tasks() {
    let env = |name| std::env::var(name).map_or(0, |it| it.parse().unwrap());
    for seed in [28, 126, 132, 139, 161].into_iter().chain(env("FIRST_SEED")..env("END_SEED")) {
        let tree = Tree::draw(&mut SmallRng::seed_from_u64(seed), 3);
        let [one, many] = [1, 19].map(|tasks| rows(&tree, (3, tasks), 150, Timing::Live));
        assert!(many.is_none() || many == one, "the rows differ for seed {seed}: {tree:?}");
    }
}

/// Each seed also draws its layout, its depth and whether its state is fetched on demand. `FIRST_SEED` and `END_SEED` choose
/// other jobs. A run goes on after a mismatch, and prints all that is needed to repeat each.
#[test]
fn generated_jobs_in_any_layout_and_with_any_timing() {
    let env = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    let differs = |&seed: &u64| {
        let random = &mut SmallRng::seed_from_u64(seed);
        let layout = [(1, 1), (1, 6), (3, 1), (3, 5), (3, 9), (2, 12)][random.random_range(0..6)];
        let (depth, is_cramped) = (random.random_range(2..=3), random.random());
        let tree = Tree::draw(random, depth);
        let rows = |timing| {
            let job = generated_job(&tree, layout)?;
            let job = if is_cramped && timing != Timing::Live {
                job.with_memory(no_memory())
            } else {
                job
            };
            Some(rows_of(job, layout.0, 150, timing))
        };
        let live = rows(Timing::Live);
        let timings = [Timing::Backlog, Timing::Takeovers, Timing::Scheduled];
        let odd = Vec::from_iter(timings.into_iter().filter(|&it| rows(it) != live));
        if !odd.is_empty() {
            println!(
                "seed {seed} differs in {odd:?}: {tree:?} in {layout:?}, cramped: {is_cramped}"
            );
        }
        !odd.is_empty()
    };
    assert_eq!(Vec::from_iter((env("FIRST_SEED", 0)..env("END_SEED", 4)).filter(differs)), [0; 0]);
}

#[test]
fn late_events_that_wait_only_for_their_own_stream_meet_the_same_rows_of_a_window() {
    let read = |side| Box::new(Tree::Read(side));
    let merged = Tree::Merge(Tree::Connect(read(0), read(1)).into(), Tree::Timers(read(0)).into());
    let tree = Tree::Join(Tree::Windows(read(1)).into(), merged.into());
    let [live, backlog] = [Timing::Live, Timing::Backlog].map(|it| rows(&tree, (3, 9), 150, it));
    assert!(live.is_some() && live == backlog, "the rows are not those of a live run");
}
