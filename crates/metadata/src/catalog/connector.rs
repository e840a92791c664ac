//! The password by which a connector logs in to another system. Only members of the cluster get it.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Catalog;

/// A connector's password. It is empty in a catalog that is [shown to a user](Catalog::seen_by).
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorSecret {
    password: Vec<u8>,
    /// Any user can see a job's [fingerprint](crate::Job::fingerprint), which is a CRC. Without
    /// these random bytes, a short password could be worked out from it.
    salt: [u8; 16],
}

impl ConnectorSecret {
    /// Keeps a password, which may be empty.
    pub fn new(password: Vec<u8>) -> Self {
        Self { password, salt: rand::random() }
    }

    /// The password itself.
    pub fn password(&self) -> &[u8] {
        &self.password
    }
}

impl fmt::Debug for ConnectorSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ConnectorSecret").finish_non_exhaustive()
    }
}

impl Catalog {
    pub(super) fn hide_connector_secrets(&mut self) {
        self.followed_registry.iter_mut().for_each(|it| it.login = ConnectorSecret::default());
        for (id, mut job) in self.jobs.clone() {
            if job.plan.connector.is_some() {
                Arc::make_mut(&mut job).plan.connector = Some(ConnectorSecret::default());
                self.jobs.insert(id, job);
            }
        }
    }
}
