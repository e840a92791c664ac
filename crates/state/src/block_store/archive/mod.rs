//! The archive: where a store keeps entries that are old and still held, with no index in memory.
//!
//! Every few minutes the store's oldest blocks become a [segment](segment), and are then forgotten. Segments go to a
//! tag of their own, so the changelog stays short and never has to carry them again. An archived entry can be found only
//! by its key *and* roughly its expiry, and its page must be [fetched](pages) first. The store's cutoff decides
//! whether it is still held, exactly as for any other.
//!
//! A key may have several archived entries, since writing one does not remove those that were archived before. An entry
//! can also be added by itself, through the [inbox].

mod builder;
mod directory;
mod drain;
mod inbox;
mod pages;
mod searches;
mod segment;
mod writing;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::panic::resume_unwind;
use std::rc::Rc;

use tagline_log::{ShardId, Stamp, Tag};

use super::{BlockStore, Entry, fingerprint};
use crate::encoding::Time;
use crate::schema::codec::Form;
use crate::{SharedStore, Unavailable};
use directory::Directory;
use inbox::Inbox;
use pages::Pages;
use searches::Searches;
use segment::{Address, Segment, entries_of, overlap};
use writing::Writing;

pub use drain::Drained;
pub(crate) use drain::drain;
pub use writing::{ArchiveStep, Page};

/// Gives the expiry and the value of each part that is to be archived in an entry's place, or none if that stays whole.
pub(crate) type Splitter = Box<dyn Fn(Entry<'_>) -> Vec<(Time, Form, Vec<u8>)>>;

pub(super) struct Archive {
    directory: Directory,
    pages: Pages,
    searches: Searches,
    /// Whether lookups are for a question, and so go to `searches`.
    is_answering: bool,
    /// An entry is not archived until this and the store's lifetime have passed since it was written.
    indexed_for: Time,
    split: Option<Splitter>,
    inbox: Option<Inbox>,
    /// Where new segments go. Without one, or while all pages are kept, none are made.
    tag: Option<Tag>,
    keeps_all_pages: bool,
    writing: Writing,
}

impl Archive {
    /// The head of each segment that may have such an entry, oldest first, with the key's fingerprint there.
    fn places(
        &self,
        key: &[u8],
        expiries: &RangeInclusive<Time>,
        mask: u32,
    ) -> Vec<(Address, u32)> {
        let mut last = None::<(u64, u32)>;
        let place = |segment: &Segment| {
            last.take_if(|(seed, _)| *seed != segment.seed);
            let (_, print) =
                *last.get_or_insert_with(|| (segment.seed, fingerprint(segment.seed, mask, key)));
            segment.may_have(print, expiries).then(|| (segment.head(), print))
        };
        self.directory
            .iter()
            .filter(|it| overlap(&it.expiries, expiries))
            .filter_map(place)
            .collect()
    }

    pub fn attach(&mut self, memory: &crate::Memory) {
        self.pages = Pages::new(memory.clone());
    }

    pub fn resume(&mut self) {
        self.directory.load();
    }

    pub fn is_fetching(&self) -> bool {
        self.pages.is_fetching()
    }

    pub fn is_answer_waiting(&self) -> bool {
        self.is_answering && self.searches.is_waiting()
    }

    fn is_answering(&self) -> bool {
        self.is_answering && !self.keeps_all_pages
    }

    /// Asks for the pages of these places that may have the key, and says whether all of them are here.
    fn request(&mut self, places: &[(Address, u32)], key: &[u8]) -> bool {
        let missing = match self.is_answering().then(|| Rc::<[u8]>::from(key)) {
            Some(key) => places
                .iter()
                .filter(|it| self.searches.pages((it.0, it.1, key.clone())).is_none())
                .count(),
            None => places.iter().filter(|it| !self.pages.request_listed(it.0, Some(it.1))).count(),
        };
        missing == 0
    }

    pub fn fetch_counts(&self) -> crate::FetchCounts {
        self.pages.fetch_counts()
    }

    pub fn memory_bytes(&self) -> usize {
        let segments = self.directory.iter().count() * size_of::<Segment>();
        self.pages.memory_bytes() + self.writing.memory_bytes() + segments
    }
}

impl BlockStore {
    /// Gives a new store an archive, for the entries that are older than `indexed_for` and the store's lifetime. The
    /// changelog must also keep the stores that this gives.
    pub fn add_archive(&mut self, indexed_for: Time) -> [SharedStore; 3] {
        let archive = self.archive.insert(Box::new(Archive {
            directory: Directory::new(),
            pages: Pages::new(self.ring.memory.clone()),
            searches: Searches::default(),
            is_answering: false,
            indexed_for,
            split: None,
            inbox: None,
            tag: None,
            keeps_all_pages: false,
            writing: Writing::default(),
        }));
        archive.directory.stores()
    }

    /// Gives its archive an inbox, which is filled only while `is_usable` says so. The changelog must also keep the store
    /// that this gives.
    pub fn add_inbox(&mut self, is_usable: impl Fn() -> bool + 'static) -> SharedStore {
        let archive = self.archive.as_mut().expect("it was given one");
        archive.inbox = Some(Inbox { is_usable: Box::new(is_usable), generation: 0 });
        archive.directory.inbox_store()
    }

    pub(crate) fn archive_in_parts(&mut self, split: Splitter) {
        self.archive.as_mut().expect("it was given one").split = Some(split);
    }

    /// Has new segments go to this tag, which no other store may write.
    pub fn set_archive_tag(&mut self, tag: Tag) {
        self.archive.iter_mut().for_each(|it| it.tag = Some(tag));
    }

    /// Gives it a number that no task had from which it may have taken entries over in a rescale.
    pub fn set_generation(&mut self, generation: u32) {
        let inbox = self.archive.iter_mut().flat_map(|it| &mut it.inbox);
        inbox.for_each(|it| it.generation = generation);
    }

    /// No archived entry expires after this. It is `Time::MIN` if there is none.
    #[inline]
    pub fn latest_archived(&self) -> Time {
        self.archive.as_ref().map_or(Time::MIN, |it| it.directory.latest_expiry())
    }

    fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.archive.iter().flat_map(|it| it.directory.iter())
    }

    /// The size of its archive in the log.
    pub fn archived_bytes(&self) -> u64 {
        self.segments().map(|it| it.bytes).sum()
    }

    /// About when its oldest archived entry was logged.
    pub fn first_archived_birth(&self) -> Option<Time> {
        self.segments().next().map(|it| *it.births.start())
    }

    /// The tags that have its segments.
    pub fn archive_tags(&self) -> BTreeSet<Tag> {
        self.segments().map(|it| it.tag).collect()
    }

    /// How far its archive's tags can be trimmed, once all that it has done so far is saved.
    pub fn archive_trims(&self) -> Vec<(ShardId, Tag, Stamp)> {
        self.archive.iter().flat_map(|it| it.directory.trims()).collect()
    }

    /// Takes on the archives of the same store in a rescale's old tasks. If it `is_shared`, so do other new tasks.
    pub fn inherit_archives(&mut self, parents: &[&Self], is_shared: bool) {
        let parents = parents.iter().flat_map(|it| &it.archive).map(|it| &it.directory);
        let parents = Vec::from_iter(parents);
        self.archive.iter_mut().for_each(|it| it.directory.inherit(&parents, is_shared));
    }

    /// Asks for the pages that [`BlockStore::visit_archived`] would read, and says whether all of them are here.
    pub(crate) fn prefetch_archived(&mut self, key: &[u8], expiries: RangeInclusive<Time>) -> bool {
        let Some(archive) = &mut self.archive else { return true };
        let places = archive.places(key, &expiries, self.fingerprint_mask);
        let are_here = archive.request(&places, key);
        self.fetches.note_miss(!are_here);
        are_here & self.prefetch_inbox(key)
    }

    /// Visits the key's archived entries that have one of these expiries and are still held.
    pub(crate) fn visit_archived(
        &mut self,
        key: &[u8],
        expiries: RangeInclusive<Time>,
        mut visit: impl FnMut(Entry<'_>),
    ) {
        let (Some(archive), cutoff) = (&mut self.archive, self.clocks.cutoff) else { return };
        let places = archive.places(key, &expiries, self.fingerprint_mask);
        if archive.is_answering() && !archive.request(&places, key) {
            resume_unwind(Box::new(Unavailable::NotFetched));
        }
        for (head, fingerprint) in places {
            let mut visit_page = |page: &[u8]| {
                entries_of(page, Some(fingerprint))
                    .filter(|it| it.key == key && expiries.contains(&it.expiry))
                    .filter(|it| cutoff.holds(it.expiry, it.born))
                    .for_each(&mut visit);
            };
            if archive.is_answering() {
                let pages = archive.searches.pages((head, fingerprint, key.into()));
                pages.expect("they are here").for_each(visit_page);
                continue;
            }
            for address in archive.pages.listed(head, Some(fingerprint)) {
                visit_page(archive.pages.read(address));
            }
        }
        if *expiries.start() <= archive.directory.latest_in_inbox() {
            self.visit_inbox(key, |it| _ = expiries.contains(&it.expiry).then(|| visit(it)));
        }
    }

    /// Asks for every page of its archive, and from then on keeps them and archives nothing more.
    pub fn fetch_whole_archive(&mut self) {
        let Some(archive) = &mut self.archive else { return };
        archive.keeps_all_pages = true;
        archive.directory.iter().for_each(|it| _ = archive.pages.request_listed(it.head(), None));
    }

    /// Visits the archived entries that are still held, once [all pages](BlockStore::fetch_whole_archive) have been fetched.
    pub(crate) fn for_each_archived(&mut self, mut visit: impl FnMut(Entry<'_>)) {
        let (archive, cutoff) = (self.archive.as_deref_mut(), self.clocks.cutoff);
        let Some(Archive { directory, pages, keeps_all_pages: true, .. }) = archive else { return };
        for head in directory.iter().map(Segment::head) {
            for address in pages.listed(head, None) {
                let entries = entries_of(pages.read(address), None);
                entries.filter(|it| cutoff.holds(it.expiry, it.born)).for_each(&mut visit);
            }
        }
    }

    /// The next page that it wants read.
    pub(crate) fn poll_page_fetch(&mut self) -> Option<(Tag, Stamp)> {
        self.archive.as_mut()?.pages.poll_fetch()
    }

    /// The same for a question.
    pub(crate) fn poll_search_fetch(&mut self) -> Option<(Tag, Stamp)> {
        self.archive.as_mut()?.searches.poll_fetch()
    }

    /// Sets whether lookups in its archive are for a question. No event waits for the pages of those.
    pub fn set_answering(&mut self, is_answering: bool) {
        self.archive.iter_mut().for_each(|it| it.is_answering = is_answering);
    }

    /// Whether some of those pages have yet to come.
    pub fn is_searching(&self) -> bool {
        self.archive.iter().any(|it| it.searches.is_waiting())
    }

    /// Drops what it has found for a question, and asks for no more.
    pub fn end_searches(&mut self) {
        self.archive.iter_mut().for_each(|it| it.searches.clear());
    }

    /// Takes such a page, unless it has been trimmed. Says no if it is missing and may still be needed.
    pub(crate) fn supply_page(&mut self, (tag, stamp): Address, page: Option<&[u8]>) -> bool {
        let archive = self.archive.as_mut().expect("it has asked for a page");
        if !archive.searches.supply((tag, stamp), page) {
            archive.pages.supply((tag, stamp), page);
        }
        let is_trimmed = |&(_, it, through): &_| it == tag && stamp <= through;
        page.is_some()
            || archive.directory.trims().iter().any(is_trimmed)
            || !archive.directory.iter().any(|it| it.tag == tag)
    }
}
