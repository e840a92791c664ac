//! Taking all entries out of an archive, so that they can move to other partitions.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Poll;

use super::super::{BlockStore, Entry};
use super::segment::{Address, entries_of};

/// So many pages are asked for at once.
const READ_AHEAD: usize = 16;

/// The entries of an archive, each of which has left it once the next is asked for. An item is `Pending` while a page
/// is being fetched. After a takeover, some minutes' worth of entries may come again.
pub type Drained<T> = Box<dyn Iterator<Item = Poll<T>>>;

struct Drain<T, F> {
    arena: Rc<RefCell<BlockStore>>,
    decode: F,
    /// The head of the last segment to take.
    last: Option<Address>,
    /// The head of the segment that is being taken, and its pages that are left.
    segment: Option<(Address, VecDeque<Address>)>,
    items: VecDeque<T>,
}

/// Drains the segments that the store has now.
pub(crate) fn drain<T: 'static>(
    arena: Rc<RefCell<BlockStore>>,
    decode: impl Fn(Entry<'_>) -> T + 'static,
) -> Drained<T> {
    let last = arena.borrow().segments().last().map(|it| it.head());
    Box::new(Drain { arena, decode, last, segment: None, items: VecDeque::new() })
}

impl<T, F: Fn(Entry<'_>) -> T> Iterator for Drain<T, F> {
    type Item = Poll<T>;

    fn next(&mut self) -> Option<Poll<T>> {
        while self.items.is_empty() {
            let arena = &mut *self.arena.borrow_mut();
            let (archive, cutoff) = (arena.archive.as_mut()?, arena.clocks.cutoff);
            // The first segment may have expired meanwhile.
            let head = archive.directory.iter().next()?.head();
            if head.1 > self.last?.1 {
                return None;
            } else if self.segment.as_ref().is_none_or(|it| it.0 != head) {
                if !archive.pages.request(head) {
                    return Some(Poll::Pending);
                }
                self.segment = Some((head, archive.pages.listed(head, None).into_iter().collect()));
            }
            let (_, rest) = self.segment.as_mut().expect("it was just set");
            rest.iter().take(READ_AHEAD).for_each(|&it| _ = archive.pages.request(it));
            let Some(&address) = rest.front() else {
                archive.directory.pop();
                continue;
            };
            if !archive.pages.request(address) {
                return Some(Poll::Pending);
            }
            let entries = entries_of(archive.pages.read(address), None);
            let held = entries.filter(|it| cutoff.holds(it.expiry, it.born));
            self.items.extend(held.map(&self.decode));
            archive.pages.remove(address);
            rest.pop_front();
        }
        self.items.pop_front().map(Poll::Ready)
    }
}
