//! Another schema registry, from which the cluster's own takes all new schemas.

use serde::{Deserialize, Serialize};

use super::ConnectorSecret;

/// Where that registry is, and how nodes log in to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowedRegistry {
    /// Its servers' URLs, without any login. They are tried in turn.
    pub urls: Vec<String>,
    /// `USER:PASSWORD`, or nothing.
    pub login: ConnectorSecret,
    /// The certificates to trust, as PEM. Without any, the system's are.
    pub authorities: Vec<u8>,
}
