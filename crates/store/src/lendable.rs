//! A value that can be lent to another thread, and that comes back by itself when its owner needs it.

use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};

/// Gives a lent value back, once all the work for which it was lent is done.
type Recall<T> = Box<dyn Fn() -> T + Send>;

/// Its owner uses it like the value itself, and never sees that with work outstanding.
pub struct Lendable<T> {
    value: OnceCell<T>,
    recall: Option<Recall<T>>,
}

impl<T> Lendable<T> {
    /// One that is not lent.
    pub fn new(value: T) -> Self {
        Self { value: value.into(), recall: None }
    }

    /// Whether using the value would recall it.
    pub fn is_lent(&self) -> bool {
        self.value.get().is_none()
    }

    /// Takes the value out, unless it is out already. Its next use calls `recall`.
    pub fn lend(&mut self, recall: impl Fn() -> T + Send + 'static) -> Option<T> {
        self.value.take().inspect(|_| self.recall = Some(Box::new(recall)))
    }
}

impl<T: Default> Default for Lendable<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Deref for Lendable<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.get_or_init(|| self.recall.as_ref().expect("it was lent")())
    }
}

impl<T> DerefMut for Lendable<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        _ = Self::deref(self);
        self.value.get_mut().expect("it was just recalled")
    }
}
