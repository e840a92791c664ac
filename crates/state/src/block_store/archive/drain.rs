//! Taking all entries out of an archive, so that they can move to other partitions.
//!
//! The store must make no segment meanwhile. Segments go oldest first, and the inbox last, so the entries of a key
//! keep their order.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Poll;

use super::super::{BlockStore, Entry};
use super::segment::{Address, entries_of};
use crate::encoding::Time;

/// So many pages are asked for at once, and so many blocks are searched for lists of the inbox without a pause.
const READ_AHEAD: usize = 16;

/// The entries of an archive, each of which has left it once the next is asked for. An item is `Pending` while a page
/// is being fetched, or after much work. After a takeover, some minutes' worth of entries may come again.
pub type Drained<T> = Box<dyn Iterator<Item = Poll<T>>>;

struct Drain<T, F> {
    arena: Rc<RefCell<BlockStore>>,
    decode: F,
    /// The head of the segment that is being taken, and its pages that are left.
    segment: Option<(Address, VecDeque<Address>)>,
    /// The next block in which to look for lists of the inbox, and the keys of those that are being taken.
    next_block: u64,
    listed_keys: Vec<Vec<u8>>,
    items: VecDeque<T>,
}

/// Drains the store's segments, and what earlier generations have left in its inbox.
pub(crate) fn drain<T: 'static>(
    arena: Rc<RefCell<BlockStore>>,
    decode: impl Fn(Entry<'_>) -> T + 'static,
) -> Drained<T> {
    let (segment, next_block, listed_keys, items) = Default::default();
    Box::new(Drain { arena, decode, segment, next_block, listed_keys, items })
}

impl<T, F: Fn(Entry<'_>) -> T> Drain<T, F> {
    /// Takes the next page of the first segment, or drops that after its last. Gives nothing if no segment is left.
    fn take_page(&mut self) -> Option<Poll<()>> {
        let arena = &mut *self.arena.borrow_mut();
        let (archive, cutoff) = (arena.archive.as_mut()?, arena.clocks.cutoff);
        // The first segment may have expired meanwhile.
        let head = archive.directory.iter().next()?.head();
        if self.segment.as_ref().is_none_or(|it| it.0 != head) {
            if !archive.pages.request(head) {
                return Some(Poll::Pending);
            }
            self.segment = Some((head, archive.pages.listed(head, None).into_iter().collect()));
        }
        let (_, rest) = self.segment.as_mut().expect("it was just set");
        rest.iter().take(READ_AHEAD).for_each(|&it| _ = archive.pages.request(it));
        let Some(&address) = rest.front() else {
            archive.directory.pop();
            return Some(Poll::Ready(()));
        };
        if !archive.pages.request(address) {
            return Some(Poll::Pending);
        }
        let entries = entries_of(archive.pages.read(address), None);
        let held = entries.filter(|it| cutoff.holds(it.expiry, it.born));
        self.items.extend(held.map(&self.decode));
        archive.pages.remove(address);
        rest.pop_front();
        Some(Poll::Ready(()))
    }

    /// Removes the lists whose entries have been given out, and takes the next ones. Gives nothing if none is left.
    fn take_lists(&mut self) -> Option<Poll<()>> {
        let arena = &mut *self.arena.borrow_mut();
        self.listed_keys.drain(..).for_each(|key| arena.remove_former_list(&key));
        let has_any = arena.archive.as_ref()?.directory.latest_in_inbox() > Time::MIN;
        let (own, cutoff) = (arena.inbox().filter(|_| has_any)?.generation, arena.clocks.cutoff);
        for _ in 0..READ_AHEAD {
            let take = |entry: Entry<'_>| {
                if let Some((_, entries)) = entry.as_list().filter(|it| it.0 != own) {
                    self.listed_keys.push(entries[0].key.to_vec());
                    let held = entries.into_iter().filter(|it| cutoff.holds(it.expiry, it.born));
                    self.items.extend(held.map(&self.decode));
                }
            };
            self.next_block = 1 + arena.visit_block_from(self.next_block, take)?;
            if !self.listed_keys.is_empty() {
                return Some(Poll::Ready(()));
            }
        }
        Some(Poll::Pending)
    }
}

impl<T, F: Fn(Entry<'_>) -> T> Iterator for Drain<T, F> {
    type Item = Poll<T>;

    fn next(&mut self) -> Option<Poll<T>> {
        while self.items.is_empty() {
            if self.take_page().or_else(|| self.take_lists())?.is_pending() {
                return Some(Poll::Pending);
            }
        }
        self.items.pop_front().map(Poll::Ready)
    }
}
