//! Buffers that the tasks of one thread share.
//!
//! A buffer of a task's own has left the processor's cache by that task's next turn. One that each task
//! gives back at the end of its turn stays there.

use std::any::Any;
use std::cell::RefCell;

/// A thread keeps no more, so that those of removed jobs go in the end.
const MAX_SPARES: usize = 16;

thread_local! {
    static SPARES: RefCell<Vec<Box<dyn Any>>> = const { RefCell::new(Vec::new()) };
}

/// The buffer of this type that was given back last, or a new one.
pub(crate) fn take<T: Default + 'static>() -> Box<T> {
    SPARES.with_borrow_mut(|spares| {
        let spare = spares.iter().rposition(|it| it.is::<T>()).map(|at| spares.remove(at));
        spare.and_then(|it| it.downcast().ok()).unwrap_or_default()
    })
}

/// Keeps an empty buffer for the next task.
pub(crate) fn give_back<T: 'static>(buffer: Box<T>) {
    SPARES.with_borrow_mut(|spares| {
        spares.drain(..(spares.len() + 1).saturating_sub(MAX_SPARES));
        spares.push(buffer);
    });
}
