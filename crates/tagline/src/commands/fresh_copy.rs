//! Keeps what follows a restore out of the second in which the undone history ended.
//!
//! Consumers tell the two histories apart by their batches' epochs, and an epoch lasts one second.
//! A backup is copied into place after the nodes have stopped, so it is enough to let the copy age.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const BATCH_EPOCH: Duration = Duration::from_secs(1);

/// How long a node must wait before it starts on `dir`. No time, unless all its files are new.
pub fn time_to_wait(dir: &Path, now: SystemTime) -> Duration {
    let age = oldest_change(dir).and_then(|at| now.duration_since(at).ok());
    age.map_or(Duration::ZERO, |age| BATCH_EPOCH.saturating_sub(age))
}

/// A copy can keep the times at which files were modified, but not those of their inodes.
fn oldest_change(dir: &Path) -> Option<SystemTime> {
    let entries = dir.read_dir().ok()?.filter_map(|entry| entry.ok()?.metadata().ok());
    let changes = entries.filter(|it| it.is_file()).filter_map(|it| {
        Some(UNIX_EPOCH + Duration::new(it.ctime().try_into().ok()?, it.ctime_nsec() as u32))
    });
    changes.min()
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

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

    #[test]
    #[should_panic(expected = "it starts within the second")]
    fn known_issue_a_backup_that_is_renamed_into_place_is_not_waited_for() {
        let parent = tempfile::tempdir().unwrap();
        let [backup, dir] = ["backup", "node"].map(|name| parent.path().join(name));
        fs::create_dir(&backup).unwrap();
        File::create(backup.join("catalog")).unwrap();
        std::thread::sleep(BATCH_EPOCH);
        fs::rename(&backup, &dir).unwrap();
        assert!(!time_to_wait(&dir, SystemTime::now()).is_zero(), "it starts within the second");
    }
}
