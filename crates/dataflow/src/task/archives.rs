//! A task's part in its stores' archives: their tags, the pages that ride in its markers, and their trims.
//!
//! An archive's tag is a shared one, so it need not move when its task does. Segments stay in their tags through any
//! rescale. The catalog keeps those tags of earlier generations that some task reports.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use tagline_log::{Position, ShardId, Stamp, Tag};
use tagline_state::Page;

use super::Part;
use super::marker::Marker;
use super::operator_chain::{LaneStore, OperatorChain};
use crate::api::SharedArena;
use crate::plan::PlannedJob;

/// A lane with more archives than this keeps the further stores' entries in their indexes.
const TAGS_PER_LANE: u32 = 16;
/// Archives have the indexes from here up in the job's first space. They are given out from the top.
const FIRST_INDEX: u32 = Tag::MAX_INDEX / 2;
/// A marker takes no further page once it has this much of them.
const MARKER_BYTES: usize = 64 << 10;

pub(crate) fn is_archive(tag: Tag) -> bool {
    tag.is_shared() && (FIRST_INDEX..Tag::MAX_INDEX).contains(&tag.index())
}

/// The tags that the archives of one of this task's lanes may write.
fn tags_of(planned: &PlannedJob, task: u32, lane: &OperatorChain) -> impl Iterator<Item = Tag> {
    let family = if lane.stage == 0 { 2 * lane.writable[0] } else { 2 * task + 1 };
    let (anchor, space) = (planned.changelog(task).anchor(), planned.job.first_space);
    let indexes = (FIRST_INDEX..Tag::MAX_INDEX).rev().skip((family * TAGS_PER_LANE) as usize);
    indexes.take(TAGS_PER_LANE as usize).map(move |index| Tag::shared(anchor, space, index))
}

fn arenas(lanes: &[OperatorChain]) -> impl Iterator<Item = &SharedArena> {
    lanes.iter().flat_map(|lane| &lane.graph.archives).map(|it| &it.1)
}

/// The tags in which these lanes have segments.
pub(super) fn used_tags(lanes: &[OperatorChain]) -> BTreeSet<Tag> {
    arenas(lanes).flat_map(|it| it.borrow().archive_tags()).collect()
}

/// Gives each archive the tag in which it has segments already, or else one in which none has. An upgrade may add and
/// drop stores, so their order says nothing.
pub(super) fn assign_tags(planned: &PlannedJob, task: u32, lanes: &[OperatorChain]) {
    let mut used = used_tags(lanes);
    for lane in lanes {
        for (_, arena) in &lane.graph.archives {
            let own = arena.borrow().archive_tags();
            let tag = tags_of(planned, task, lane).find(|it| own.contains(it));
            let tag = tag.or_else(|| tags_of(planned, task, lane).find(|&it| used.insert(it)));
            tag.inspect(|&tag| arena.borrow_mut().set_archive_tag(tag));
            arena.borrow_mut().set_generation(planned.changelog(task).space());
        }
    }
}

/// Has a new task's store take on the archives of these stores of its parents. If it `is_regrouped`, so do others.
pub(super) fn inherit(heir: LaneStore<'_>, parents: &[LaneStore<'_>], is_regrouped: bool) {
    let Some(arena) = archived_arena(heir) else { return };
    let theirs =
        Vec::from_iter(parents.iter().filter_map(|&it| archived_arena(it)).map(|it| it.borrow()));
    arena
        .borrow_mut()
        .inherit_archives(&Vec::from_iter(theirs.iter().map(|it| &**it)), is_regrouped);
}

fn archived_arena((lane, store): LaneStore<'_>) -> Option<&SharedArena> {
    let is_part = |arena: &&SharedArena| {
        store.parts().any(|it| std::ptr::addr_eq(Rc::as_ptr(it), Rc::as_ptr(arena)))
    };
    arenas(std::slice::from_ref(lane)).find(is_part)
}

pub(super) fn trims(lanes: &[OperatorChain]) -> impl Iterator<Item = (ShardId, Tag, Stamp)> {
    arenas(lanes).flat_map(|it| it.borrow().archive_trims())
}

/// The pages that are in unsaved markers.
#[derive(Default)]
pub(super) struct UnsavedPages {
    /// The number of each one's marker, its store and its attempt.
    pages: VecDeque<(u64, SharedArena, u64)>,
    sent_markers: u64,
    saved_markers: u64,
}

impl UnsavedPages {
    /// Adds some of the pages that wait to a marker that is about to be appended. A record has one slice for each tag.
    pub fn load(&mut self, marker: &mut Marker, waiting: &mut VecDeque<(SharedArena, Page)>) {
        self.sent_markers += 1;
        let (mut at, mut bytes) = (0, 0);
        while at < waiting.len() && bytes < MARKER_BYTES {
            if marker.iter().any(|part| part.tag == waiting[at].1.tag) {
                at += 1;
                continue;
            }
            let (arena, page) = waiting.remove(at).expect("it is there");
            bytes += page.bytes.len();
            marker.push(Part { tag: page.tag, count: 1, data: page.bytes.into() });
            self.pages.push_back((self.sent_markers, arena, page.attempt));
        }
    }

    /// Notes that the oldest unsaved marker is saved at this position.
    pub fn note_saved(&mut self, position: Position) {
        self.saved_markers += 1;
        while let Some((_, arena, attempt)) =
            self.pages.pop_front_if(|it| it.0 == self.saved_markers)
        {
            arena.borrow_mut().note_page_saved(attempt, position);
        }
    }
}
