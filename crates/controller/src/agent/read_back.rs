//! Confirming an edit only once this node has read it back from the log.
//!
//! A saved edit may lie in or behind a record that cannot be decoded. Until a snapshot follows, only the
//! controller's memory has it, and it would end with that controller.

use tagline_metadata::protocol::Reply;
use tokio::sync::watch;

use super::catalog_follower::Progress;
use crate::Asker;

pub(super) struct ReadBack {
    progress: watch::Receiver<Progress>,
    replies: Vec<(Asker, Reply)>,
}

impl ReadBack {
    pub fn new(progress: watch::Receiver<Progress>) -> Self {
        Self { progress, replies: Vec::new() }
    }

    /// Takes the controller's new replies, and gives all that may be sent by now.
    pub fn pass(&mut self, new: impl Iterator<Item = (Asker, Reply)>) -> Vec<(Asker, Reply)> {
        let read = self.progress.borrow_and_update().1.version;
        self.replies.extend(new);
        let must_wait =
            |reply: &Reply| matches!(*reply, Reply::Edited(Ok(version)) if version > read);
        self.replies.extract_if(.., |it| !must_wait(&it.1)).collect()
    }

    /// Waits until a reply that was kept back may be ready. Cancel-safe.
    pub async fn changed(&mut self) {
        if self.replies.is_empty() || self.progress.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_is_confirmed_only_once_the_log_is_readable_up_to_it() {
        let (reporter, progress) = watch::channel(Progress::default());
        let mut read_back = ReadBack::new(progress);
        let mut passed =
            |new: Vec<_>| Vec::from_iter(read_back.pass(new.into_iter()).iter().map(|it| it.0.0));
        assert_eq!(passed(vec![(Asker(1), Reply::Edited(Ok(7))), (Asker(2), Reply::Noted)]), [2]);
        reporter.send_modify(|it| it.1.version = 6);
        assert!(passed(Vec::new()).is_empty());
        reporter.send_modify(|it| it.1.version = 7);
        assert_eq!(passed(Vec::new()), [1]);
    }
}
