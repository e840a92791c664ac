//! Who listens to one tag.
//!
//! This is looked up for every slice that is applied. Nearly every tag has one listener, so the
//! first is kept where the lookup finds it, and only a crowd costs a pointer to follow.

use std::collections::BTreeMap;

use tagline_log::Stamp;

use crate::interface::ClientRequest;

/// Subscribers, each with the stamp after which it wants the tag's slices.
#[derive(Default)]
pub(crate) struct TagSubscribers {
    first: Option<(ClientRequest, Stamp)>,
    others: BTreeMap<ClientRequest, Stamp>,
}

impl TagSubscribers {
    /// Adds a subscriber that is not there yet.
    pub fn add(&mut self, asker: ClientRequest, after: Stamp) {
        match self.first {
            None => self.first = Some((asker, after)),
            Some(_) => drop(self.others.insert(asker, after)),
        }
    }

    pub fn remove(&mut self, asker: ClientRequest) {
        if self.others.remove(&asker).is_none() {
            self.first.take_if(|it| it.0 == asker);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none() && self.others.is_empty()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (ClientRequest, Stamp)> {
        self.first.into_iter().chain(self.others.iter().map(|(&asker, &after)| (asker, after)))
    }
}
