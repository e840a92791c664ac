//! Why a backup could not be taken, read or restored.

use std::io;

use tagline_controller::BootstrapError;
use tagline_log::{ClusterIdentity, ShardId};
use tagline_store::OpenError;

/// Why a backup could not be taken, read or restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The operating system refused.
    #[error("cannot use {path}: {error}")]
    Io {
        /// The file or folder.
        path: String,
        /// What it said.
        error: io::Error,
    },
    /// The folder has no backup that was finished.
    #[error("{0} holds no complete backup")]
    NoBackup(String),
    /// A file is missing, or is not as it was written.
    #[error("the backup is damaged: {path} {fault}. Use another copy of it, or an earlier backup")]
    Damaged {
        /// The file.
        path: String,
        /// What is wrong with it.
        fault: String,
    },
    /// Copies of data directories do not add up to one cluster at one moment.
    #[error("the copies in {path} cannot be restored: {fault}")]
    Incomplete {
        /// Where they are.
        path: String,
        /// What is wrong with them.
        fault: String,
    },
    /// The time of a restore is before that of its backup, by so many minutes.
    #[error(
        "the backup was taken {0} minutes after the time of this restore, and the new offsets depend \
         on that time. Put this machine's clock right, or give --add-to-clock {0}min"
    )]
    ClockBehind(u64),
    /// Another build wrote it, in a form that this one cannot read.
    #[error(
        "{path} has {what} {found}, and this build of Tagline has {what} {own}. Use the build that \
         wrote it"
    )]
    OtherFormat {
        /// The manifest.
        path: String,
        /// Which number differs.
        what: &'static str,
        /// The backup's.
        found: u32,
        /// This build's.
        own: u32,
    },
    /// The folder holds backups of another cluster.
    #[error("{path} is a backup of cluster {cluster}; give this cluster a folder of its own")]
    OtherCluster {
        /// One of those backups.
        path: String,
        /// Its cluster.
        cluster: ClusterIdentity,
    },
    /// The login is not an administrator's.
    #[error(
        "a backup takes a member's certificate, because it holds password hashes that no user may see"
    )]
    Forbidden,
    /// Holding back trims would have kept a disk full.
    #[error(
        "the backup has given way, since it was keeping shard {0} from freeing a disk that is \
         nearly full. Add room, shorten retention, or raise --max-rate"
    )]
    DiskFull(ShardId),
    /// The cluster did not let it finish.
    #[error("the backup was given up: {0}. See `tagline status`, and try again")]
    GivenUp(String),
    /// The new cluster cannot have that shape.
    #[error(transparent)]
    Shape(#[from] BootstrapError),
    /// A node's folder could not be written.
    #[error(transparent)]
    Folder(#[from] OpenError),
}
