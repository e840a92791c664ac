//! Choices that hold for a whole cluster, and are changed one by one.

use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, VariantSince};

/// Choices that hold for a whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether a Kafka client that names an unknown topic creates it.
    pub auto_create: bool,
    /// The partitions of a stream whose creator gave no number.
    pub default_partitions: u32,
    /// How long a log node must be silent before its replicas are rebuilt on other nodes.
    pub heal_after_ms: u64,
    /// Whether tasks are drawn to workers on the machine that should lead their home shard.
    pub colocate: bool,
    /// How many replicas each data shard should have, unless it is as many as they were created with.
    #[serde(with = "FieldSince::<19>")]
    pub replicas: Option<u8>,
    /// Whether a task whose indexes are slow to load gets a standby, although its job has none.
    /// That takes a takeover of 28 million keys from 0.8 s to 25 ms, for a quarter more CPU: see journal/standbys-by-default.md.
    /// The controller turns it on when it founds a cluster. It is off in catalogs of earlier releases, unless it was asked for.
    #[serde(with = "FieldSince::<22>")]
    pub auto_standbys: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            auto_create: false,
            default_partitions: 1,
            heal_after_ms: 30_000,
            colocate: true,
            replicas: None,
            auto_standbys: false,
        }
    }
}

/// A new value for one of the [`Settings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// For [`Settings::auto_create`].
    AutoCreate(bool),
    /// For [`Settings::default_partitions`].
    DefaultPartitions(u32),
    /// For [`Settings::heal_after_ms`].
    HealAfterMs(u64),
    /// For [`Settings::colocate`].
    Colocate(bool),
    /// For [`Settings::replicas`].
    Replicas(u8),
    /// For [`Settings::auto_standbys`].
    #[serde(with = "VariantSince::<22>")]
    AutoStandbys(bool),
}

impl Settings {
    /// These settings with `changes`, and the others as they are.
    pub(crate) fn with(mut self, changes: &[Setting]) -> Self {
        for &change in changes {
            match change {
                Setting::AutoCreate(it) => self.auto_create = it,
                Setting::DefaultPartitions(it) => self.default_partitions = it,
                Setting::HealAfterMs(it) => self.heal_after_ms = it,
                Setting::Colocate(it) => self.colocate = it,
                Setting::Replicas(it) => self.replicas = Some(it),
                Setting::AutoStandbys(it) => self.auto_standbys = it,
            }
        }
        self
    }
}
