//! What `tagline backup --json` prints.

use serde::Deserialize;

/// One complete backup.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct BackupReport {
    /// Its folder.
    pub backup: String,
    /// In order of stream and partition.
    offsets: Vec<Offset>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
struct Offset {
    stream: String,
    offset: i64,
}

impl BackupReport {
    /// The offset at which each of a stream's partitions goes on after the cut.
    pub fn offsets(&self, stream: &str) -> Vec<i64> {
        self.offsets.iter().filter(|it| it.stream == stream).map(|it| it.offset).collect()
    }
}
