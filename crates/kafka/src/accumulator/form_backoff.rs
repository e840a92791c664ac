//! Trying ever less often to store records in a smaller form that they do not fit.
//!
//! Events with many optional fields have too many templates for columns, and encrypted ones do not shrink. Finding
//! that out costs several times what validating them does. Readers get the same records in any form, so a skipped try can only cost room.

/// At worst, one batch in this many is tried.
const MAX_PERIOD: u8 = 128;

/// Follows the batches of one producer or stream.
#[derive(Clone, Copy, Default)]
pub struct FormBackoffs {
    pub columns: FormBackoff,
    pub zstd: FormBackoff,
}

/// The same for one form.
#[derive(Clone, Copy, Default)]
pub struct FormBackoff {
    /// It doubles with each misfit in a row.
    period: u8,
    to_skip: u8,
}

impl FormBackoff {
    /// Whether the next batch is to be tried.
    pub fn admits(&mut self) -> bool {
        let is_due = self.to_skip == 0;
        self.to_skip = self.to_skip.saturating_sub(1);
        is_due
    }

    /// Takes the outcome of that try. A single misfit, such as a batch with a heartbeat, changes nothing.
    pub fn note(&mut self, fits: bool) {
        self.period = if fits { 0 } else { self.period.saturating_mul(2).clamp(1, MAX_PERIOD) };
        self.to_skip = self.period.saturating_sub(1);
    }

    /// Makes the form, if a try is due and the batch fits.
    pub fn attempt<T>(&mut self, make: impl FnOnce() -> Option<T>) -> Option<T> {
        let made = self.admits().then(make)?;
        self.note(made.is_some());
        made
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tried(batches: usize, fits: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut backoff = FormBackoff::default();
        let mut is_tried = |&at: &usize| backoff.admits().then(|| backoff.note(fits(at))).is_some();
        (0..batches).filter(&mut is_tried).collect()
    }

    #[test]
    fn misfits_are_tried_ever_less_often_until_one_fits() {
        assert_eq!(tried(386, |at| at >= 300), [0, 1, 3, 7, 15, 31, 63, 127, 255, 383, 384, 385]);
    }

    #[test]
    fn no_batch_is_skipped_for_a_single_misfit() {
        assert_eq!(tried(100, |at| at % 2 == 0).len(), 100);
    }
}
