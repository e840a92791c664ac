//! Finding out whose a folder is, and giving an empty one its id and its owner.

use std::sync::Arc;

use tagline_log::{ClusterIdentity, DataDirState, DiskId, Identity, NodeId, Topology, format};

use super::io_job::IoFailure;
use super::manifest::Manifest;
use super::recovery::{self, has_data, newest_manifest};
use super::{Disk, FileName, OpenError, Store, StoreConfig};

impl Store {
    /// Reads what a folder says about its owner. It changes nothing.
    pub fn inspect(disk: &dyn Disk) -> Result<DataDirState, OpenError> {
        read_state(disk).map_err(|refusal| refusal.in_folder(disk.location()))
    }

    /// The id of its folder.
    pub fn disk_id(&self) -> DiskId {
        self.cuts.disk_id
    }

    /// Makes an empty folder [`DataDirState::Prepared`], durably, with the id in `config`.
    pub fn prepare(disk: &dyn Disk, config: &StoreConfig) -> Result<(), OpenError> {
        write_first_manifest(disk, Manifest::first(nobody(), config))
            .map_err(|refusal| refusal.in_folder(disk.location()))
    }

    /// Makes an empty or prepared folder [`DataDirState::Used`], durably and in one step. An empty one
    /// gets the id in `config`.
    pub fn found(
        disk: &dyn Disk,
        owner: &Identity,
        topology: &Topology,
        config: &StoreConfig,
    ) -> Result<(), OpenError> {
        let mut manifest = Manifest::first(owner.clone(), config);
        let cut = Arc::get_mut(&mut manifest.cut).expect("the manifest is new");
        cut.topology = Some(format::encode(topology).into());
        write_first_manifest(disk, manifest).map_err(|refusal| refusal.in_folder(disk.location()))
    }
}

/// The owner in the manifest of a prepared folder. No node has the id zero.
fn nobody() -> Identity {
    Identity { cluster: ClusterIdentity::new("", 0), node: NodeId(0) }
}

/// Refuses a folder that has been used. One that is prepared keeps its id.
fn write_first_manifest(disk: &dyn Disk, mut manifest: Manifest) -> Result<(), recovery::Refusal> {
    let (files, mut weaker) = (disk.list()?, 0);
    match newest_manifest(disk, &files)? {
        Some((found, copy)) if found.identity == nobody() => {
            (manifest.disk_id, manifest.generation) = (found.disk_id, found.generation + 1);
            weaker = copy;
        }
        Some((found, _)) => return Err(recovery::Refusal::Foreign(found.identity)),
        None if has_data(&files) => return Err(recovery::Refusal::Damaged),
        None => {}
    }
    // The copy that is written first must outlast a power cut that tears the other.
    for copy in [0, 1].map(FileName::Manifest) {
        disk.write(copy, 0, &[])?;
        disk.sync(copy)?;
    }
    disk.sync_names()?;
    manifest.save(disk, &mut weaker).map_err(IoFailure::into_error)?;
    Ok(())
}

fn read_state(disk: &dyn Disk) -> Result<DataDirState, recovery::Refusal> {
    let files = disk.list()?;
    let Some((manifest, _)) = newest_manifest(disk, &files)? else {
        let was_used = has_data(&files) || files.contains_key(&FileName::LossNote);
        return Ok(if was_used { DataDirState::Damaged } else { DataDirState::Empty });
    };
    let topology = manifest.cut.topology.as_ref().and_then(|it| format::decode(it).ok());
    Ok(match topology {
        Some(topology) => DataDirState::Used(manifest.identity, topology),
        None if manifest.identity == nobody() => DataDirState::Prepared(manifest.disk_id),
        None => DataDirState::Formatted(manifest.identity),
    })
}
