//! What a node remembers outside its data folder: its cluster, and the file system that the folder was on.
//!
//! A folder that is now on another file system may be a bare mount point, or the wrong volume. So the node then insists on
//! its cluster, as with `--cluster-id`. On the same file system, only an operator can have emptied or replaced the folder.

use std::hash::Hasher;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use siphasher::sip::SipHasher;
use tagline_log::ClusterId;

/// An empty file in a folder that a restore has made, until a node runs on it. Such a folder is of another cluster on purpose.
pub const JUST_RESTORED: &str = "restore.unused";

/// The record for one data folder, which may not exist.
pub struct LastCluster {
    dir: PathBuf,
    file: PathBuf,
}

impl LastCluster {
    /// None if this account has no place for such records.
    pub fn of(dir: &Path) -> Option<Self> {
        let home = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let home = home.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
        // This drops a trailing slash, and follows no link.
        let dir = PathBuf::from_iter(std::path::absolute(dir).ok()?.components());
        let mut hasher = SipHasher::new();
        hasher.write(dir.as_os_str().as_bytes());
        Some(Self { dir, file: home.join(format!("tagline/folder-{:016x}", hasher.finish())) })
    }

    /// The cluster that the node must be of, and the reason in words.
    pub fn required(&self) -> Option<(ClusterId, String)> {
        if self.dir.join(JUST_RESTORED).exists() {
            return None;
        }
        let (id, _) = self.read().filter(|it| Some(it.1) != file_system(&self.dir))?;
        let reason = format!(
            "{} was on another file system when it last ran in cluster {id}, so the node insists on that \
             cluster. Is the right disk mounted? If another cluster is meant, delete {}",
            self.dir.display(),
            self.file.display()
        );
        Some((id, reason))
    }

    /// Notes that the node runs in this cluster. No record is made of a folder that cannot go missing without it,
    /// or of one in memory, which every boot empties.
    pub fn note(&self, id: ClusterId) -> io::Result<()> {
        if self.dir.join(JUST_RESTORED).exists() {
            self.read().map_or(Ok(()), |_| fs::remove_file(&self.file))?;
            fs::remove_file(self.dir.join(JUST_RESTORED))?;
        }
        let Some(here) = file_system(&self.dir) else { return Ok(()) };
        let is_in_memory = rustix::fs::statfs(&self.dir)?.f_type == libc::TMPFS_MAGIC;
        let is_needless = is_in_memory || file_system(&self.file) == Some(here);
        match self.read() {
            Some(last) if last == (id, here) => Ok(()),
            Some((last, _)) if is_needless && last != id => fs::remove_file(&self.file),
            _ if is_needless => Ok(()),
            _ => self.write(&format!("{id} {here} {}\n", self.dir.display())),
        }
    }

    fn read(&self) -> Option<(ClusterId, u64)> {
        let text = fs::read_to_string(&self.file).ok()?;
        let mut words = text.split(' ');
        Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?))
    }

    fn write(&self, text: &str) -> io::Result<()> {
        let (folder, draft) = (self.file.with_file_name(""), self.file.with_extension("new"));
        fs::create_dir_all(&folder)?;
        fs::write(&draft, text)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, &self.file)?;
        fs::File::open(folder)?.sync_all()
    }
}

/// The id of the file system that has this path, or would have it. One that gives none goes by its device.
fn file_system(path: &Path) -> Option<u64> {
    let existing = path.ancestors().find(|it| it.exists())?;
    match rustix::fs::statvfs(existing).ok()?.f_fsid {
        0 => Some(existing.metadata().ok()?.dev()),
        id => Some(id),
    }
}
