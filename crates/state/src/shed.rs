//! Dropping a store's oldest entries before their time, because the log is short of room.

use crate::encoding::Time;

/// Which of a store's entries may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShedScope {
    /// Those that the watermark has passed, and that wait only for age.
    Passed,
    /// Any.
    All,
}

/// State of which a `Shortage` can drop the oldest part.
///
/// What is dropped depends only on the input, and not on where commits fell. A floor rises just as if the entries
/// had grown old, so nothing that was dropped is taken for new.
pub trait Shed {
    /// About when the oldest entry that may go was logged.
    #[doc(hidden)]
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time>;

    /// Drops the entries that may go and were logged before `birth`.
    #[doc(hidden)]
    fn shed_before(&mut self, birth: Time, scope: ShedScope);
}

impl<T: Shed> Shed for Option<T> {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        self.as_mut()?.oldest_birth(scope)
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        self.iter_mut().for_each(|it| it.shed_before(birth, scope));
    }
}
