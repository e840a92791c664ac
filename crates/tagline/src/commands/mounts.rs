//! Telling a new data folder from one whose disk has not been mounted. Both are empty, but the
//! machine's table of file systems may say that a disk belongs there.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::bail;

/// Fails if `/etc/fstab` puts `dir` on a file system that is not mounted.
pub fn check_mounted(dir: &Path) -> anyhow::Result<()> {
    let [Ok(wanted), Ok(mounted)] = ["/etc/fstab", "/proc/self/mounts"].map(fs::read) else {
        return Ok(());
    };
    let (wanted, mounted) = (String::from_utf8_lossy(&wanted), String::from_utf8_lossy(&mounted));
    if let Some(point) = missing_mount(&std::path::absolute(dir)?, &wanted, &mounted) {
        bail!(
            "{} is empty, and /etc/fstab lists a disk at {} that is not mounted. Mount it, or take \
             it out of /etc/fstab if it is gone for good",
            dir.display(),
            point.display()
        );
    }
    Ok(())
}

/// The innermost of the `wanted` mount points above `dir`, unless it or one within it is `mounted`.
fn missing_mount(dir: &Path, wanted: &str, mounted: &str) -> Option<PathBuf> {
    let dir = resolve(dir);
    let innermost =
        |points: Vec<PathBuf>| points.into_iter().filter(|it| dir.starts_with(it)).max();
    // A container's image may list a tmpfs that is never mounted, and no records can wait on one.
    let disks = wanted.lines().filter(|row| row.split_whitespace().nth(2) != Some("tmpfs"));
    let wanted = innermost(mount_points(disks).map(|point| resolve(&point)).collect())?;
    let mounted = innermost(mount_points(mounted.lines()).collect()).unwrap_or_else(|| "/".into());
    (!mounted.starts_with(&wanted)).then_some(wanted)
}

fn mount_points<'a>(table: impl Iterator<Item = &'a str>) -> impl Iterator<Item = PathBuf> {
    let rows = table.filter(|line| !line.trim_start().starts_with('#'));
    let points = rows.filter_map(|row| row.split_whitespace().nth(1));
    points.filter(|point| point.starts_with('/')).map(|point| point.replace("\\040", " ").into())
}

/// Follows the symbolic links in `path`, also those that lead to nothing yet.
fn resolve(path: &Path) -> PathBuf {
    const MAX_LINKS: usize = 40;
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let link = path.ancestors().find_map(|link| Some((link, link.read_link().ok()?)));
        let Some((link, target)) = link else { break };
        let rest = path.strip_prefix(link).expect("it is an ancestor");
        path = link.with_file_name(target).join(rest).components().collect();
    }
    let real = path.ancestors().find_map(|known| {
        Some(known.canonicalize().ok()?.join(path.strip_prefix(known).ok()?).components().collect())
    });
    real.unwrap_or(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WANTED: &str = "\
        # /dev/sdc /disks/old ext4 defaults 0 2\n\
        UUID=1 / ext4 defaults 0 1\n\
        UUID=2 /disks/log/ xfs nofail 0 2\n\
        UUID=3 /disks/other\\040log xfs nofail 0 2\n\
        tmpfs /scratch tmpfs defaults 0 0\n\
        /swapfile none swap sw 0 0\n";

    fn missing(dir: &str, mounted: &str) -> Option<PathBuf> {
        missing_mount(Path::new(dir), WANTED, mounted)
    }

    #[test]
    fn a_folder_on_a_listed_disk_is_refused_until_that_is_mounted() {
        let root = "/dev/sda / ext4 rw 0 0\n";
        assert_eq!(missing("/disks/log/tagline", root), Some("/disks/log".into()));
        assert_eq!(missing("/disks/other log", root), Some("/disks/other log".into()));
        assert_eq!(missing("/disks/log/tagline", "/dev/sdb /disks/log xfs rw 0 0\n"), None);
        assert_eq!(missing("/disks/log/tagline", "/dev/sdd /disks/log/tagline xfs rw 0 0\n"), None);
    }

    #[test]
    fn other_folders_are_not_refused_even_where_the_root_is_no_mount_point() {
        assert_eq!(missing("/disks/logbook", ""), None);
        assert_eq!(missing("/scratch/tagline", ""), None);
        assert_eq!(missing("/disks/old/tagline", ""), None);
    }

    #[test]
    fn a_link_to_a_folder_on_a_missing_disk_is_followed() {
        let home = tempfile::tempdir().unwrap();
        let link = home.path().join("data");
        std::os::unix::fs::symlink("/disks/log/tagline", &link).unwrap();
        assert_eq!(missing_mount(&link.join("1"), WANTED, ""), Some("/disks/log".into()));
    }
}
