//! Keeps what follows a restore out of the second in which the undone history ended.
//!
//! Consumers tell the two histories apart by their batches' epochs, and an epoch lasts one second.
//! A backup is put in place after the nodes have stopped, so it is enough to let it age there.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const BATCH_EPOCH: Duration = Duration::from_secs(1);

/// How long a node must wait before it starts on `dir`. No time, unless it has just been put there.
pub fn time_to_wait(dir: &Path, now: SystemTime) -> Duration {
    let Some(copied) = oldest_change(dir) else { return Duration::ZERO };
    let placed = last_move(dir).map_or(copied, |moved| moved.max(copied));
    // A time in the future is from another clock, by which the folder may be new.
    BATCH_EPOCH.saturating_sub(now.duration_since(placed).unwrap_or_default())
}

/// A copy can keep the times at which files were modified, but not those of their inodes.
fn oldest_change(dir: &Path) -> Option<SystemTime> {
    let entries = dir.read_dir().ok()?.filter_map(|entry| entry.ok()?.metadata().ok());
    entries.filter(|it| it.is_file()).filter_map(|it| changed(&it)).min()
}

/// When a node adds or removes a file, the folder's two times are set alike. A rename of the folder
/// sets them apart, and so does `rsync -a`. Both leave old files in it.
fn last_move(dir: &Path) -> Option<SystemTime> {
    let folder = dir.metadata().ok()?;
    changed(&folder).filter(|&at| folder.modified().ok() != Some(at))
}

fn changed(inode: &Metadata) -> Option<SystemTime> {
    Some(UNIX_EPOCH + Duration::new(inode.ctime().try_into().ok()?, inode.ctime_nsec() as u32))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::symlink;
    use std::path::PathBuf;

    use super::*;

    #[test]
    fn a_node_waits_until_a_copied_folder_is_a_second_old() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(time_to_wait(dir.path(), SystemTime::now()), Duration::ZERO);
        File::create(dir.path().join("catalog")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        let copied = oldest_change(dir.path()).unwrap();
        let wait = |ms| time_to_wait(dir.path(), copied + Duration::from_millis(ms)).as_millis();
        assert_eq!([wait(300), wait(1000), wait(60_000)], [700, 0, 0]);
    }

    /// A folder whose only file has been there for long enough.
    fn old_folder(parent: &Path) -> PathBuf {
        let dir = parent.join("old");
        fs::create_dir(&dir).unwrap();
        File::create(dir.join("catalog")).unwrap();
        std::thread::sleep(2 * BATCH_EPOCH);
        dir
    }

    /// Whether a node would have waited, had it started just before `step` was taken.
    fn is_waited_for(dir: &Path, step: impl FnOnce() -> std::io::Result<()>) -> bool {
        let now = SystemTime::now();
        step().unwrap();
        !time_to_wait(dir, now).is_zero()
    }

    #[test]
    fn a_backup_that_is_renamed_into_place_is_waited_for() {
        let parent = tempfile::tempdir().unwrap();
        let (backup, dir) = (old_folder(parent.path()), parent.path().join("node"));
        assert!(is_waited_for(&dir, || fs::rename(&backup, &dir)), "it starts within the second");
        let moved = changed(&dir.metadata().unwrap()).unwrap();
        let wait = |ms| time_to_wait(&dir, moved + Duration::from_millis(ms)).as_millis();
        assert_eq!([wait(300), wait(1000)], [700, 0]);
    }

    /// `rsync -a` leaves the files that are the same, and gives the folder the backup's time.
    #[test]
    fn a_folder_that_is_synced_with_a_backup_is_waited_for_and_one_that_its_node_wrote_to_is_not() {
        let parent = tempfile::tempdir().unwrap();
        let dir = old_folder(parent.path());
        assert!(!is_waited_for(&dir, || fs::write(dir.join("0.manifest"), "")));
        let set_time = || File::open(&dir)?.set_modified(UNIX_EPOCH);
        assert!(is_waited_for(&dir, set_time), "it starts within the second");
    }

    #[test]
    fn a_node_whose_clock_is_behind_its_files_waits_for_a_second_and_no_longer() {
        let dir = tempfile::tempdir().unwrap();
        File::create(dir.path().join("catalog")).unwrap();
        assert_eq!(time_to_wait(dir.path(), UNIX_EPOCH), BATCH_EPOCH);
    }

    /// A snapshot that is rolled back looks the same.
    #[test]
    #[should_panic(expected = "it starts within the second")]
    fn known_issue_a_backup_that_is_linked_into_place_is_not_waited_for() {
        let parent = tempfile::tempdir().unwrap();
        let (backup, dir) = (old_folder(parent.path()), parent.path().join("node"));
        assert!(is_waited_for(&dir, || symlink(&backup, &dir)), "it starts within the second");
    }
}
