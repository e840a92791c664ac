//! Finding out whose a folder is, without writing to it.

use serde::{Deserialize, Serialize};

use super::replay::{self, has_data, newest_manifest};
use super::{Disk, FileName, Identity, OpenError, Store, StoreConfig};
use crate::Topology;

/// What a data folder says about its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FolderState {
    /// It has none of the store's data.
    Empty,
    /// It has been used, but neither manifest can be read.
    Damaged,
    /// It has an owner, which has not run on it long enough to record a topology.
    Formatted(Identity),
    /// A node has run on it, in a cluster of this shape.
    Used(Identity, Topology),
}

impl FolderState {
    /// Whose it is, if it says.
    pub fn owner(&self) -> Option<&Identity> {
        match self {
            Self::Empty | Self::Damaged => None,
            Self::Formatted(owner) | Self::Used(owner, _) => Some(owner),
        }
    }
}

impl Store {
    /// Reads what a folder says about its owner. It changes nothing.
    pub fn inspect(disk: &dyn Disk) -> Result<FolderState, OpenError> {
        read_state(disk).map_err(|refusal| refusal.in_folder(disk.location()))
    }

    /// Records the owner of an empty folder, durably.
    pub fn format(
        disk: &dyn Disk,
        owner: &Identity,
        config: &StoreConfig,
    ) -> Result<(), OpenError> {
        let formatted = replay::load_or_format(disk, owner, config);
        formatted.map(drop).map_err(|refusal| refusal.in_folder(disk.location()))
    }
}

fn read_state(disk: &dyn Disk) -> Result<FolderState, replay::Refusal> {
    let files = disk.list()?;
    let Some((manifest, _)) = newest_manifest(disk, &files)? else {
        let was_used = has_data(&files) || files.contains_key(&FileName::LossNote);
        return Ok(if was_used { FolderState::Damaged } else { FolderState::Empty });
    };
    let topology = manifest.cut.topology.as_ref().and_then(|it| crate::format::decode(it).ok());
    Ok(match topology {
        Some(topology) => FolderState::Used(manifest.identity, topology),
        None => FolderState::Formatted(manifest.identity),
    })
}
